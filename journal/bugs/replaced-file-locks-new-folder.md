# A folder in the place of a shared file was read-only for good

**Showed.** It had mode 555 in every later version, so the hook failed each night.

**Found by.** A model tester, on agents over many releases.

**Cause.** Sharing takes a file's write bits, and the folder took over its mode. What the source had withheld was also forgotten at a change of type.

**Fix.** A folder that replaces a file is writable by its owner, unless the source forbids that. Withheld bits are translated to the new type.

**Cost.** A group's write bit that sharing has taken does not come back, and a file that was once shared stays read-only when it changes. To record those bits would cost a grant for every unchanged file.

**Test.** `TestAFolderInThePlaceOfASharedFileIsNotReadOnly`.
