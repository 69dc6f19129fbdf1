# Taking bytes from a folder that mete did not make

**Problem.** A fleet with rsync copies had to read everything from the vault again, and so did two datasets with a file in common.

**Under a seal,** the folder's files are hashed as the job would cut them, and join the index by which a job finds pieces in older copies. A piece is copied only once the seal's table has named it.
Cloning each file as a guess would save writes on disks that have clones. It was not done, because a stale or private file would then lie on the stage before anything had proved it.

**With a hash and no seal,** one pass gives both the file's hash and its roots. The judge then rules on those facts as on any others. A first version also took pieces under the direct rule
by its seal's table. The judge refused them, rightly, since that rule promises a read of everything.

**Other datasets** are not given to the import as older copies. That would bring in their facts and retractions, whose file names and ETags mean something else at another host.
They are not searched by name and size either: a catalogue of models has many large files that are alike in both, and each would be hashed for nothing. Only a file with the same version or checksum on record is tried.

**Left to do.** Under a seal the pieces are always copied, never cloned. An agent that keeps `--reuse` hashes that folder's version of each changed file at every sync.
