# An idle agent asked for the sizes of an object's parts at every check

**Showed.** Checking one object on S3 took two requests where the plan counts one, and one more for each part if the parts were uneven.

**Found by.** A developer of [the work that did not land](../unlanded-work.md).

**Cause.** A check describes the object afresh, and its checksum includes the sizes of its parts.

**Fix.** The source remembers those sizes for the last version that it described.

**Cost.** None.

**Test.** `TestWatchingAnObjectTakesOneRequestWhateverItsParts` counted four requests before the fix.
