# One refusal by the kernel cost a process its marks for good

**Showed.** `TestAFileThatIsLeftAloneKeepsItsMark` failed once, at a load of several hundred. It did not fail again in 20,000 runs. The likeliest
reason is that other programs held all of the user's inotify instances at that moment, but that is an inference. The test now prints both marks, and
whether the kernel gives an instance.

**Found by.** Reading the code behind that failure.

**Cause.** `tripwire` asked for its instance once, and kept a refusal for the life of the process. A vault or an agent then hashed files that a mark
would have spared. No answer was wrong.

**Fix.** It asks again at the next mark. That does not help the test while no instance is free.

**Test.** `TestARefusedInstanceIsAskedForAgain`.
