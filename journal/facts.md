# Saved bytes carry their evidence

**The problem.** Saved bytes belonged to a job. Each new release, seal, roster or flag made a new job, and `replica` worked out from two jobs'
records what could be trusted. Trust was the default and marks took it away, so a mark that was not carried over gave a wrong copy. The seeded test of
the bill failed on 5 of 400 new seeds.

**The design.** Each output has one log of facts, which outlives its jobs. A fact says that a range of one version of one file has a certain hash, and why.

- **A fact names no place and no piece.** So it is true whatever the disk holds, and it can be written before its bytes are durable, or be copied to another log
  without reading anything. Whoever wants bytes tries the places that may have them, and believes what the facts name.
- **The hash says its own kind.** One canonical hash would cost a second pass over every byte that a peer receives. A fact has whichever root its job had worked out anyway.
  A fact under the crash rule's forgeable root is marked so, and a peer's own reads get a BLAKE3 there.
- **A file is named by its listing entry, and not by a hash of it.** Whether two entries are the same version is no equivalence: a seal has no times of writing, and a checksum may come and go.
  So the judge compares entries.
- **A retraction covers what came before it, by a logical clock** that only retractions move. The order of records then means nothing, and two logs can be merged.
- **The log is two files with the same records.** The second is read only if the first is damaged, and is synced only for a retraction.
- **A job's journal is a cache of verdicts.** It says for which terms it was judged: the job, the reader, the policy and the weak checksums. A run on the same terms resumes from it.
  Any other run has the facts judged.

**Rejected.**

- *Facts as records in the job's journal, folded into the log when the job gives way.* That saves one fsync in each sync, but the fold is again a step that can forget something.
- *Writing the evidence by piece, with a second record for the files of a pack.* That is smaller, but one lost record would change the meaning of another.
- *One log for all of an agent's versions.* Pruning would have to know which facts each kept version needs. With a log beside each version they go with it.
