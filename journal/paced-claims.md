# Claims at the pace of honest peers
