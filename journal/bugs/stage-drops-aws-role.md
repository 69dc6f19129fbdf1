# `stage --credentials FILE` dropped the profile's role

**Found by** a model tester, by reading the code.

**How it showed.** Hosts signed with the profile's own keys instead of its role, so another account would pay. A
profile that had only a role failed on every host. A host's own config file could also add a role.

**Cause.** A role is usually in the AWS config file, which is not sent.

**Fix.** The role settings of the profile, and of those that it draws on, go before the text of the credentials file,
which outranks a host's config file. They are sent even if empty. `AWS_ENDPOINT_URL_STS` is sent too, since the SDK
ignores `AWS_ENDPOINT_URL` when it assumes a role. Sending the whole config file would have hidden the hosts' own
regions.

**Test.** The three rows on roles of `TestAHostAsksTheStoreAsTheOperatorWould`.
