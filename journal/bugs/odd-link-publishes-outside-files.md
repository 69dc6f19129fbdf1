# `publish` followed a link that it could not record

**Found by** a model tester.

**How it showed.** Files from outside the folder were published, through a link whose target was not UTF-8 or was very long.

**Cause.** `seal.Scan` put such a link with those that `--copy-unsafe-links` follows.

**Fix.** Without that flag the link is refused, by `mete seal --from` too. See [the design](../access-as-a-side-effect.md).

**Test.** `TestALinkThatCannotBeRecordedIsFollowedOnlyIfThatIsAsked`.
