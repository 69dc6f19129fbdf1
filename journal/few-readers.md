# Few readers for a small change
