# Bugs

Each entry says how the bug showed, who found it, its cause, the fix, what that cost, and the test. The first 97 were found in 0790001 by
outside tests, and are here worst first. A bug with no mark is mended, and its entry names any limit of the mend.

| Mark | Meaning |
|---|---|
| open, open in part | It is among the [open issues](../../docs/known-issues.md#open-issues). |
| see assumption | What remains of it falls under that [assumption](../../docs/known-issues.md#assumptions). |
| a safe stop remains | In the case that remains, mete stops or waits, and [its message](../../docs/errors.md#messages) names the way on. |

**What keeps work from landing**
- [plan-test-fails-busy](plan-test-fails-busy.md): A long patience was not kept, so a test of `mete plan` failed on a busy machine
- [wiretap-test-sees-no-forgery](wiretap-test-sees-no-forgery.md): A test of the wiretap failed now and then under a seal

**`done` is said of bytes that the disk does not hold**
- [rotten-copy-called-done](rotten-copy-called-done.md): A file that had rotted since an earlier night was called done
- [disk-damage-is-published](disk-damage-is-published.md): What the disk had really stored was never checked
- [btrfs-rot-never-repaired](btrfs-rot-never-repaired.md): On btrfs one flipped bit made every later run fail
- [fuse-disk-never-synced](fuse-disk-never-synced.md): On a FUSE disk a tree was published with nothing synced
- [restore-publishes-partial-file](restore-publishes-partial-file.md): After a restore from backup, a half-written file went into an exact copy
- [case-clash-says-done](case-clash-says-done.md): On a disk that ignores case, the second run said done with a file missing
- [damaged-copy-exits-zero](damaged-copy-exits-zero.md): `get` exited with 0 while it knew that its copy was damaged

**The copy is not one version of the vault**
- [stale-cache-mixes-tree](stale-cache-mixes-tree.md): A stale cache gave a tree with files of two releases
- [denied-hidden-file-is-dropped](denied-hidden-file-is-dropped.md): A hidden file that the vault denied was deleted from the copy
- [mix-before-seal-arrives](mix-before-seal-arrives.md): An agent switched to a mix of two releases before the seal came
- [new-seal-goes-unread](new-seal-goes-unread.md): A new seal with the old one's mtime and size was never read
- [overwrite-blends-two-versions](overwrite-blends-two-versions.md): A file that was overwritten in place was published as a blend
- [kept-etag-hides-change](kept-etag-hides-change.md): A file that changed under its old ETag was called done with last night's bytes (see assumption A1)
- [unsummed-flip-spreads](unsummed-flip-spreads.md): One bit that flipped on the way from the vault reached every copy (see assumption A1)
- [twin-datasets-mix](twin-datasets-mix.md): two datasets with equal paths, sizes and ETags mixed their bytes
- [damaged-standby-is-shown](damaged-standby-is-shown.md): an agent switched to a standby that shared a damaged file
- [starved-check-rejects-release](starved-check-rejects-release.md): An agent that ran out of descriptors rejected a sound release
- [other-host-keeps-old-copy](other-host-keeps-old-copy.md): `get` from another host said done with the first host's file
- [index-file-empties-folder](index-file-empties-folder.md): A folder whose index file held `[]` was copied as empty
- [empty-head-empties-copy](empty-head-empties-copy.md): A HEAD with a length of 0 replaced a sound copy with an empty file
- [long-answer-is-trusted](long-answer-is-trusted.md): An answer that was not its range was taken for it

**A forgery is accepted**
- [small-fleet-trusts-liar](small-fleet-trusts-liar.md): A small fleet believed every peer under --faults byzantine
- [known-readers-forge-copy](known-readers-forge-copy.md): Liars who chose their places forged every copy
- [direct-rule-reads-nothing](direct-rule-reads-nothing.md): `--rule direct` reused what peers had sent

**What was saved is thrown away**
- [stale-seal-discards-saved](stale-seal-discards-saved.md): A seal that went stale in mid-sync cost all that was saved under it
- [one-slip-wipes-saved](one-slip-wipes-saved.md): One wrong command, stopped at once, wiped an unfinished sync
- [read-error-clears-record](read-error-clears-record.md): One failed read of the record was taken for no record
- [open-error-drops-saved](open-error-drops-saved.md): Running out of descriptors made a peer forget saved pieces
- [refusal-erases-receipt](refusal-erases-receipt.md): A run while the copy was away made mete disown it
- [second-change-loses-saved](second-change-loses-saved.md): Saved pieces survived one new job, but not a second
- [second-rollover-rereads-saved](second-rollover-rereads-saved.md): Two new versions in one sync cost saved chunks of an unchanged file
- [new-job-undoes-repair](new-job-undoes-repair.md): A new job preferred a damaged file to its saved repair
- [forged-piece-erases-saved](forged-piece-erases-saved.md): A liar's piece was written over saved chunks
- [large-tree-record-unreadable](large-tree-record-unreadable.md): The record of a very large tree could not be read back
- [dead-copy-fills-disk](dead-copy-fills-disk.md): A new job reserved its room before the dead one gave any back

**A finished copy, or a user's file, is changed**
- [late-seal-deletes-copy](late-seal-deletes-copy.md): A late seal made `get` replace a tree that it had called done
- [root-truncates-any-file](root-truncates-any-file.md): A user who could write to an agent's folder could have a root agent empty any file
- [late-seal-drops-index](late-seal-drops-index.md): After a late seal, `current` lost the index that the hook had built
- [same-etag-skips-hook](same-etag-skips-hook.md): New bytes under an old ETag ran no hook, and pruned nothing
- [rollback-skips-hook](rollback-skips-hook.md): After a rollback the hook did not run
- [backup-made-read-only](backup-made-read-only.md): `get` changed the mode of a user's own hard link

**The tools say what is false**
- [status-hides-failed-peers](status-hides-failed-peers.md): `mete status` showed peers that had failed as working
- [verify-blames-sound-copy](verify-blames-sound-copy.md): `mete verify` reported damage in a sound copy if a sync ended while it read
- [verify-fails-intact-copy](verify-fails-intact-copy.md): `mete verify DIR/current` failed if the dataset had an entry called `current`
- [verify-fails-running-sync](verify-fails-running-sync.md): `mete verify` could make a running sync fail
- [flip-blames-sound-seal](flip-blames-sound-seal.md): One damaged read had a sound seal blamed
- [dossier-forges-verdict](dossier-forges-verdict.md): A liar's dossier could write its own verdict on the terminal
- [plan-overstates-reuse](plan-overstates-reuse.md): mete plan counted files as held that would be read

**Crashes**
- [agent-leaks-every-night](agent-leaks-every-night.md): An agent kept every past night in memory
- [done-agent-panics](done-agent-panics.md): An agent that was done panicked when its disk filled, and systemd left it down
- [slow-disk-fills-memory](slow-disk-fills-memory.md): When the disk was slow, the backstop read on and kept all of it in memory
- [large-chunk-panics](large-chunk-panics.md): With chunks of 8 MiB, every peer panicked at its first spot check

**The fleet leaves a peer behind, or never leaves**
- [old-farewells-strand-peer](old-farewells-strand-peer.md): A second run left at once, on its old farewells (a safe stop remains)
- [farewell-before-saved](farewell-before-saved.md): A peer said farewell before its copy was saved
- [mended-vault-strands-peer](mended-vault-strands-peer.md): After a failed checksum, the next run left a late peer behind
- [slurm-strands-slow-node](slurm-strands-slow-node.md): One node that stalled for a minute hung a Slurm job
- [done-peer-never-exits](done-peer-never-exits.md): A peer that missed the end never exited, and blocked every later night
- [replayed-farewells-strand-peer](replayed-farewells-strand-peer.md): A liar could replay an earlier run's farewells
- [advised-overdraft-too-small](advised-overdraft-too-small.md): The advised `--overdraft` was too small

**A peer waits for good on a vault that would answer**
- [throttled-listing-never-ends](throttled-listing-never-ends.md): A vault that throttles by refusing could never be listed
- [slow-listing-never-ends](slow-listing-never-ends.md): A slow HEAD or listing was given up and begun again for ever
- [marker-hides-expired-token](marker-hides-expired-token.md): An agent whose token was renewed while the marker was missing never synced again
- [s3-token-never-renewed](s3-token-never-renewed.md): On S3 a renewed credentials file was never read
- [refused-seal-strands-peer](refused-seal-strands-peer.md): One refused request for the seal left a peer in a job of its own
- [get-awaits-replaced-version](get-awaits-replaced-version.md): `get` waited for ever on a version that the vault no longer had
- [failed-agents-never-retry](failed-agents-never-retry.md): Agents whose checksum had failed never tried again while a peer was down
- [unserved-file-lists-forever](unserved-file-lists-forever.md): A file that was listed but not served had the tree listed for ever
- [dot-marker-never-seen](dot-marker-never-seen.md): An agent never saw a marker that starts with a dot

**A peer all but stops**
- [junk-claims-freeze-peer](junk-claims-freeze-peer.md): Junk claims all but froze a peer
- [liar-jams-rate-limits](liar-jams-rate-limits.md): A liar that called again and again stopped a peer with a rate limit
- [liars-starve-late-peer](liars-starve-late-peer.md): Liars that gave early kept a late peer on a drip for hours
- [wiped-peer-crawls](wiped-peer-crawls.md): A peer that was fed a drip from its start never looked elsewhere
- [zeros-stall-repair](zeros-stall-repair.md): A file that was cut short was never repaired if a lost piece was all zeros

**Holes**
- [removed-key-still-served](removed-key-still-served.md): An agent went on serving a key that had left the roster
- [dropped-key-comes-back](dropped-key-comes-back.md): A host that `fleet init` had dropped got its old key back
- [metrics-callers-kill-sync](metrics-callers-kill-sync.md): Anyone who could reach `--metrics` could end the sync
- [mistyped-secret-is-logged](mistyped-secret-is-logged.md): Two small slips put the vault's password in the log

**The bill**
- [failing-disk-endless-bill](failing-disk-endless-bill.md): On a disk that could not give back what it was given, a peer bought the same pieces without end
- [long-night-overspends](long-night-overspends.md): A night of over two hours spent each peer's whole credit
- [marker-makes-seal-stale](marker-makes-seal-stale.md): A marker that was written last made every seal stale
- [late-seal-resets-ceiling](late-seal-resets-ceiling.md): A late seal or a new seed started the count of reads again
- [seal-table-passes-max-reads](seal-table-passes-max-reads.md): A seal's reads were not held to --max-reads
- [seal-pages-pass-ceiling](seal-pages-pass-ceiling.md): A seal's table that came page by page let a peer pass its ceiling
- [plan-guesses-seal-pieces](plan-guesses-seal-pieces.md): mete plan guessed what was in a seal
- [slow-sync-pays-twice](slow-sync-pays-twice.md): While a sync was slow a peer read on, and a kill made it pay again for all of that (see assumption A5)
- [nudges-multiply-listings](nudges-multiply-listings.md): One liar could have a changing tree listed twice in each `--settle`
- [sweep-reports-false-overspend](sweep-reports-false-overspend.md): The core and the simulator counted a mixed tree's pieces differently

**Memory and load**
- [large-pieces-pass-memory](large-pieces-pass-memory.md): With pieces of some megabytes, peers took two to three times the promised memory
- [roster-changes-pile-up](roster-changes-pile-up.md): Each change of the roster left an agent one more folder
- [closed-links-fill-memory](closed-links-fill-memory.md): One liar could make a peer keep thousands of closed links
- [visitor-thrashes-disk](visitor-thrashes-disk.md): One visitor could keep a peer reading its disk flat out

**An operator cannot go on, or is left with a second copy**
- [slurm-jobs-swap-rosters](slurm-jobs-swap-rosters.md): Two Slurm jobs that started together got each other's roster
- [damaged-seal-is-kept](damaged-seal-is-kept.md): A seal that arrived damaged was called damaged for good
- [unchecked-peer-spoils-retry](unchecked-peer-spoils-retry.md): A peer that could not see a file's sum spoilt the second try
- [out-dot-blocks-itself](out-dot-blocks-itself.md): With `--out .`, mete put state inside its own output
- [moved-copy-is-set-aside](moved-copy-is-set-aside.md): A copy that was moved or touched in mid-sync was set aside whole
- [upgrade-sets-copy-aside](upgrade-sets-copy-aside.md): A tree that an early release had synced was set aside whole
- [downgrade-blames-liars](downgrade-blames-liars.md): After a step back to d013375, agents said that too many peers lie

**The bill with liars and no hash**
- [quorum-reads-many-shares](quorum-reads-many-shares.md): With liars and no hash, a quiet night costs many shares (open)

**Found while those were mended,** some of them caused by a mend
- [adversary-test-races](adversary-test-races.md): A test of real fleets wanted a conviction that is not always due
- [agent-confirms-by-cached-listing](agent-confirms-by-cached-listing.md): Behind a cache an agent failed each release that added a file, and bought it again
- [agent-disowns-returned-version](agent-disowns-returned-version.md): An agent disowned a version that had been away
- [agent-misses-lost-folder](agent-misses-lost-folder.md): Four ways in which an agent took the loss of its files badly
- [agent-trusts-planted-state](agent-trusts-planted-state.md): An agent published bytes that another user had planted beside its folder
- [blip-sticks-hidden-marker](blip-sticks-hidden-marker.md): One refusal of a hidden marker stopped an agent until the next release
- [btrfs-stays-full](btrfs-stays-full.md): On btrfs the disk stayed full after room had been made
- [cached-hidden-file-mixes](cached-hidden-file-mixes.md): Behind a cache, a copy had one release's listed files and the last one's hidden files
- [cached-marker-outlasts-removal](cached-marker-outlasts-removal.md): Behind a cache, a hidden marker was believed after its removal (see assumption A1)
- [cached-overwrite-blends](cached-overwrite-blends.md): Behind nginx's open_file_cache, an overwritten file was published as a blend (see assumption A1)
- [cached-seal-drops-new-hidden](cached-seal-drops-new-hidden.md): An old seal in a cache hid what the new release added (see assumption A1)
- [caddy-etag-passes-guard](caddy-etag-passes-guard.md): Some servers' ETags were not known for mtimes
- [callers-use-up-processor](callers-use-up-processor.md): Members that called again at once could use up a starved peer's processor
- [certain-job-launders-risk](certain-job-launders-risk.md): A job that took no risk passed on what a risky one had settled, as if it were certain
- [changed-file-proves-charge](changed-file-proves-charge.md): `evidence check` proved a charge against an honest peer, once the file had changed under its ETag
- [checksum-vouches-for-forgery](checksum-vouches-for-forgery.md): A checksum's match could make a false root sure
- [clone-resolves-to-itself](clone-resolves-to-itself.md): A clone whose roster name led to itself spoke for its paused original
- [clone-strands-original](clone-strands-original.md): A clone of a machine stranded its paused original
- [convict-left-behind](convict-left-behind.md): The fleet left without an honest peer that it had convicted
- [corrected-hash-drops-saved](corrected-hash-drops-saved.md): Correcting a wrong hash in mid-sync threw away what was saved of the file
- [borrowed-read-passes-for-sealed](borrowed-read-passes-for-sealed.md): A read that went round borrowed chunks passed for one that the seal had confirmed
- [corrected-hash-hangs-no-liars](corrected-hash-hangs-no-liars.md): Under `--liars 0`, a corrected hash left the fleet waiting with all bytes held
- [cut-listing-is-fatal](cut-listing-is-fatal.md): A listing that was cut off behind a proxy ended the run
- [damaged-seal-drops-hidden](damaged-seal-drops-hidden.md): A seal that could not be read gave a copy without its hidden files and links
- [default-acl-breaks-links](default-acl-breaks-links.md): Under a default access list an agent copied every renamed file
- [deleted-lock-jams-agent](deleted-lock-jams-agent.md): An agent whose lock had been deleted never started
- [deleted-version-stays-done](deleted-version-stays-done.md): An agent said done after its versions had been deleted
- [denied-link-leaves-seal](denied-link-leaves-seal.md): A passing denial left a file behind a link out of the seal
- [denied-seal-drops-hidden](denied-seal-drops-hidden.md): A seal that the vault denied took hidden files and links out of the copy
- [denied-seal-ends-fresh-agent](denied-seal-ends-fresh-agent.md): An agent that started while the seal was denied exited
- [dropped-link-loses-hidden](dropped-link-loses-hidden.md): A link that a seal did not carry took the hidden files behind it along
- [jotted-repair-keeps-flip](jotted-repair-keeps-flip.md): A damaged repair that was only jotted down outlived its sum
- [seal-job-launders-remnants](seal-job-launders-remnants.md): A seal job in between vouched for chunks that it had only borrowed
- [kill-forgets-failed-hash](kill-forgets-failed-hash.md): A kill just after a hash had failed forgot that
- [wrong-command-rejudges-seed](wrong-command-rejudges-seed.md): A wrong command overwrote the verdict on the seed's age
- [rot-and-first-hash-rebuy](rot-and-first-hash-rebuy.md): One damaged byte and a first hash cost the whole file
- [rot-and-change-pay-twice](rot-and-change-pay-twice.md): A file that has rotted and changed is paid for twice under its first hash (see assumption A1) (open)
- [early-checksums-stick](early-checksums-stick.md): Checksums that came before their data failed every later try (see assumption A1) (open)
- [early-leaver-holds-fleet](early-leaver-holds-fleet.md): A peer that left by its `--linger` kept the others from exiting
- [emptied-version-reopens-folder](emptied-version-reopens-folder.md): An emptied version came back with its private folders open
- [encoded-answer-stalls](encoded-answer-stalls.md): An encoded file was never read where a reader may have only one request
- [failed-dials-stretch-backstop](failed-dials-stretch-backstop.md): The backstop's limit grew when it should not, and not when it should
- [failed-file-is-inherited](failed-file-is-inherited.md): A file that had failed its sum came back from an earlier job
- [failed-hash-is-forgotten](failed-hash-is-forgotten.md): Bytes that had failed a hash were called done once that was gone
- [failed-open-fails-done-run](failed-open-fails-done-run.md): A peer that had run out of descriptors exited with 1 after done
- [failed-sum-then-hidden-keeps-flip](failed-sum-then-hidden-keeps-flip.md): Bytes that had failed their sum were called done once the vault stopped showing it
- [fallback-page-becomes-hidden-file](fallback-page-becomes-hidden-file.md): A fallback page came back as a hidden file
- [fallback-page-replaces-file](fallback-page-replaces-file.md): A maintenance page replaced the copy of a single file (see assumption A1)
- [s3-page-ends-listing](s3-page-ends-listing.md): On S3, a maintenance page ended a listing early
- [first-hash-blames-fleet](first-hash-blames-fleet.md): A first hash, after a change under a kept ETag, has honest peers taken for liars (see assumption A1) (open)
- [flip-convicts-honest-peer](flip-convicts-honest-peer.md): A peer that signed a damaged read counted as a liar
- [flipped-spot-check-convicts](flipped-spot-check-convicts.md): A damaged spot check convicted two honest peers
- [fresh-listing-falls-back-to-cache](fresh-listing-falls-back-to-cache.md): A passing fault, or a redirect to another host, had a tree listed by a cache (see assumption A1)
- [loose-name-refuses-small-file](loose-name-refuses-small-file.md): A sound file of up to 1 MiB was refused as a maintenance page
- [dead-backend-passes-for-444](dead-backend-passes-for-444.md): With `--skip-unfit-seal`, one dead backend of two passed for a denial
- [slow-clock-passes-for-cache](slow-clock-passes-for-cache.md): A vault whose clock was slow was refused behind a sound proxy
- [aged-listing-stalls-reads](aged-listing-stalls-reads.md): Behind a cache that ignores the query, `get` began and then stood still
- [fresh-seal-called-stale](fresh-seal-called-stale.md): A link to a folder made a fresh seal count as stale
- [full-disk-blames-vault](full-disk-blames-vault.md): With a seal, a full disk was retried for ever as the vault's fault
- [garbled-key-is-copied](garbled-key-is-copied.md): On versitygw an empty file with a control character in its name was copied under another
- [get-replaces-running-agent](get-replaces-running-agent.md): `get` and an agent did not know of each other on one path
- [guest-inherits-read-count](guest-inherits-read-count.md): Under new seeds the count of reads added up from one finished job to the next
- [guest-stops-at-unreadable-file](guest-stops-at-unreadable-file.md): A file that this user may not read stopped every new seed on unchanged data
- [hang-up-on-dot-names-hangs](hang-up-on-dot-names-hangs.md): A server that hung up on names with a dot was asked for ever
- [heard-sum-outlives-vault](heard-sum-outlives-vault.md): A wrong sum that a peer had heard failed it for ever (a safe stop remains)
- [hidden-file-mixes-versions](hidden-file-mixes-versions.md): Hidden files could be of a later version than the listed ones
- [hidden-link-makes-seal-stale](hidden-link-makes-seal-stale.md): A checksum for a hidden link to another disk made every seal stale
- [hook-files-not-synced](hook-files-not-synced.md): A hook's success was made durable, and its files were not
- [hook-reruns-for-passing-file](hook-reruns-for-passing-file.md): A file that passes away after the hook had it run again at every restart
- [idle-agent-asks-for-parts](idle-agent-asks-for-parts.md): An idle agent asked for the sizes of an object's parts at every check
- [idle-seal-checks-fill-ceiling](idle-seal-checks-fill-ceiling.md): An idle agent's checks of the seal used up --max-reads
- [inherited-flip-is-signed](inherited-flip-is-signed.md): A sealed job's single read was inherited by the checksum rule, and signed
- [json-steers-terminal](json-steers-terminal.md): A peer could put a terminal's control characters into the JSON output
- [killed-guest-never-exits](killed-guest-never-exits.md): A peer that was killed under a new seed forgot that its fleet had finished (a safe stop remains)
- [killed-publish-sets-copy-aside](killed-publish-sets-copy-aside.md): A kill just after the exchange had the older copy set aside
- [killed-sweep-then-moved](killed-sweep-then-moved.md): A copy that was moved after a kill in the sweep was set aside
- [killed-switch-deletes-edit](killed-switch-deletes-edit.md): A kill just after the switch made the rerun delete a user's edited file
- [kms-flip-spreads](kms-flip-spreads.md): Under SSE-KMS a flipped bit reached every copy
- [known-readers-beat-checksum](known-readers-beat-checksum.md): Liars who chose their places had a true checksum blamed
- [last-server-forgets-words](last-server-forgets-words.md): A last server that had repaired its copy left a member that was restarting
- [late-fleet-reads-more](late-fleet-reads-more.md): A fleet that was late all together read for peers that were only slow
- [latin1-url-rereads](latin1-url-rereads.md): If a path was not UTF-8, every unchanged file was bought again
- [liars-move-in-mid-night](liars-move-in-mid-night.md): Liars who take their places while a peer is at work can forge its copy (see assumption A3)
- [listed-folder-404-lists-forever](listed-folder-404-lists-forever.md): A folder that was listed but not served had the tree listed for ever
- [long-etag-passes-guard](long-etag-passes-guard.md): A long hash of mtime and size passed for a true version
- [local-peer-launders-flip](local-peer-launders-flip.md): A peer with a safe way to the vault handed an unchecked flip back to the fleet
- [long-links-delay-blame](long-links-delay-blame.md): Over long links a wrong checksum took most of an hour to be blamed (open)
- [long-sums-close-link](long-sums-close-link.md): A long list of sums closed every link that asked for it
- [mapped-file-is-taken-away](mapped-file-is-taken-away.md): The last pass took a sound file out of the output (a safe stop remains)
- [marker-link-to-folder](marker-link-to-folder.md): An agent never saw a marker that was a link to a folder
- [marker-minds-fresh-query](marker-minds-fresh-query.md): A hidden marker was never seen on a server whose files answer a query with 404 (a safe stop remains)
- [canonical-trusts-kept-redirect](canonical-trusts-kept-redirect.md): With `--canonical`, a redirect that a cache had kept vouched for a marker
- [signed-redirect-hides-marker](signed-redirect-hides-marker.md): An agent never saw a hidden marker where nginx redirects files to signed URLs
- [redirect-outage-spends-ceiling](redirect-outage-spends-ceiling.md): An outage of the store behind a redirect used up `--max-reads`
- [seal-misses-folder-group](seal-misses-folder-group.md): A seal did not get the group that its folder hands down
- [slurm-export-loses-path](slurm-export-loses-path.md): A Slurm job always failed under `sbatch --export`, or where a task prolog prints
- [slurm-hidden-nodes-fail](slurm-hidden-nodes-fail.md): A Slurm job always failed if its nodes were only in a hidden partition
- [marker-only-seal-hangs](marker-only-seal-hangs.md): A sealed tree whose only bytes were its marker's never finished
- [max-reads-adds-up-over-nights](max-reads-adds-up-over-nights.md): In a sealed archive that grew, reads added up from night to night
- [minio-copy-fails-crc](minio-copy-fails-crc.md): An object that MinIO had copied and compressed failed its CRC
- [minio-restart-ends-get](minio-restart-ends-get.md): An orderly restart of MinIO ended `get`
- [mixed-fleet-drops-notice](mixed-fleet-drops-notice.md): Earlier builds of `mete/7` hung up on a notice
- [moved-link-dangles-current](moved-link-dangles-current.md): An agent whose folder had moved switched `current` to nothing (a safe stop remains)
- [narrowed-mode-never-returns](narrowed-mode-never-returns.md): A mode that one release has narrowed is never widened again
- [neighbour-counts-as-gone](neighbour-counts-as-gone.md): A member that had come back as a neighbour still counted as gone
- [new-key-goes-unread](new-key-goes-unread.md): An agent never took up a new key unless the roster changed too
- [new-seal-blames-sound-disk](new-seal-blames-sound-disk.md): A new seal over a kept mtime made mete blame a sound disk
- [new-secret-ends-get](new-secret-ends-get.md): A new secret for the same key ended `get`
- [new-seed-replaces-copy](new-seed-replaces-copy.md): A new seed, roster or release had get replace a copy of unchanged data
- [notice-refuses-restart](notice-refuses-restart.md): A restart was refused while the stopped run gave notice
- [offers-close-link](offers-close-link.md): The offers of millions of pieces closed each new link
- [old-forgery-is-inherited](old-forgery-is-inherited.md): A forgery in a copy that 0790001 made is inherited
- [old-verdict-outlasts-clock](old-verdict-outlasts-clock.md): "A clock is wrong: set it" did not help
- [older-damage-outlives-hash](older-damage-outlives-hash.md): Leaving out a hash that failed brings back damage from before it was given
- [opaque-mtime-etag-passes-guard](opaque-mtime-etag-passes-guard.md): A short hash of mtime and size passed for a true version
- [orphan-hook-runs-beside-next](orphan-hook-runs-beside-next.md): A killed agent's hook ran on beside the next agent's
- [outage-drops-saved](outage-drops-saved.md): A short outage of the disk cost what was saved
- [outage-zeroes-saved](outage-zeroes-saved.md): A passing outage of the disk made mete write zeros over saved chunks
- [overlay-copy-never-replaced](overlay-copy-never-replaced.md): A tree in an overlay's lower layer failed every run, with no way on (a safe stop remains)
- [oversized-seal-pieces](oversized-seal-pieces.md): A seal whose pieces are larger than a share cost many shares
- [listed-seal-is-missed](listed-seal-is-missed.md): On S3, one wrong answer for the seal left a copy without its links
- [passing-refusal-hides-seal](passing-refusal-hides-seal.md): A refusal that passed made a fresh peer take a tree to have no seal (see assumption A1)
- [patient-fleet-rereads-seal](patient-fleet-rereads-seal.md): A slow fleet read the seal's table many times, whatever its patience
- [pinned-rule-strips-links](pinned-rule-strips-links.md): With a rule pinned, a stale seal still took links out of the copy, and `mete plan` did not foresee the refusal
- [plan-prints-negative-time](plan-prints-negative-time.md): `mete plan` gave a negative time for a night of centuries
- [polled-leaver-holds-fleet](polled-leaver-holds-fleet.md): A peer that had polled, and left by its `--linger`, held the fleet for good
- [protected-copy-never-publishes](protected-copy-never-publishes.md): A write-protected copy with a hard-linked snapshot could never be replaced
- [proxy-cache-keeps-hidden-marker](proxy-cache-keeps-hidden-marker.md): Behind `proxy_cache` a removed marker vouched for half an upload
- [proxy-cache-keeps-old-version](proxy-cache-keeps-old-version.md): Behind a caching proxy, `get` said done with the old release
- [pruned-file-leaves-index](pruned-file-leaves-index.md): Where the dataset was one file, the hook's indexes were never pruned
- [recipes-pace-outlives-them](recipes-pace-outlives-them.md): The pace of recipes was remembered after they had ended
- [refetch-passes-for-finished](refetch-passes-for-finished.md): A copy that was being fetched again was believed as if it were finished
- [refilled-peer-never-exits](refilled-peer-never-exits.md): A reinstalled node that was refilled from part of the fleet never exited
- [refused-notice-counts-as-given](refused-notice-counts-as-given.md): A notice that reached nobody counted as given
- [refuted-job-is-inherited](refuted-job-is-inherited.md): After "no result can be trusted", the next job trusted that result
- [rekey-panics-sealed-agent](rekey-panics-sealed-agent.md): An agent that could not load its files panicked at its next check of the seal
- [remnant-passes-for-own-read](remnant-passes-for-own-read.md): Chunks that votes had settled could pass for an own read, two jobs later
- [renamed-overwrite-blends](renamed-overwrite-blends.md): A file that was overwritten and then renamed still blended
- [renewed-hash-convicts-fleet](renewed-hash-convicts-fleet.md): A renewed hash under a kept ETag had honest peers convicted
- [renumbered-files-blame-seal](renumbered-files-blame-seal.md): After shards were renumbered, the fleet blamed a sound seal
- [refused-part-size-fails-sum](refused-part-size-fails-sum.md): One refused request for a part's size made a sound copy fail its sum
- [rerun-passes-max-reads](rerun-passes-max-reads.md): Reruns of a finished job passed --max-reads
- [restarted-last-server-leaves](restarted-last-server-leaves.md): A last server that was restarted left a member that it had been serving
- [restless-vault-shows-done](restless-vault-shows-done.md): An agent whose vault never stood still showed as done
- [restore-jams-put-by](restore-jams-put-by.md): A restore after a kill could jam an output for good
- [restore-without-state](restore-without-state.md): Restores that left out the hidden state
- [restored-file-called-damaged](restored-file-called-damaged.md): A file that was put back was called damaged, and paid for again
- [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md): Behind nginx's `proxy_cache`, agents switched to a mix of two releases (see assumption A1)
- [risk-0-rereads-own-reads](risk-0-rereads-own-reads.md): A stronger declaration threw away the peer's own reads
- [role-keys-never-renewed](role-keys-never-renewed.md): An agent that assumed an AWS role never read its rotated keys
- [role-outage-ends-get](role-outage-ends-get.md): An outage at the start was taken for a denial, if the keys came from a role
- [rollback-publishes-blend](rollback-publishes-blend.md): After an overwrite and a rollback, chunks of the withdrawn version were published
- [rollback-reopens-copy](rollback-reopens-copy.md): A rollback gave back access that had been revoked
- [same-second-write-is-missed](same-second-write-is-missed.md): A file that was written twice in one second was kept wrong for good
- [scrub-misses-appended-file](scrub-misses-appended-file.md): The scrub did not see that a file had grown
- [scrub-misses-empty-file](scrub-misses-empty-file.md): The scrub did not notice that an empty file had been deleted
- [seal-keeps-flipped-bit](seal-keeps-flipped-bit.md): A bit that flipped on its way to `mete seal` was sealed in
- [seal-overwrites-data](seal-overwrites-data.md): `mete seal` wrote its seal over a file that was no seal
- [rerun-at-ceiling-fails](rerun-at-ceiling-fails.md): A rerun of a finished job failed once --max-reads was used up
- [late-seal-fails-capped-get](late-seal-fails-capped-get.md): A `get` with no read left for a late seal failed, where it should wait
- [chunk-size-sets-seal-aside](chunk-size-sets-seal-aside.md): A mistyped --chunk-size set a fresh seal aside, and a blend of two versions was called done
- [session-lapse-ends-get](session-lapse-ends-get.md): A sync that outlasted its role's session ended as denied
- [unpacked-single-file-rebuys](unpacked-single-file-rebuys.md): A single file that a hook consumed was bought again
- [unread-jotting-is-rebought](unread-jotting-is-rebought.md): A passing error at the start cost the pieces that had only been jotted down
- [s3-key-misses-checksum](s3-key-misses-checksum.md): `--checksums` was refused for a single S3 key with `#`, `?` or `%`
- [seal-wait-spends-ceiling](seal-wait-spends-ceiling.md): To wait for a late seal used up the night's --max-reads
- [sealed-link-dangles](sealed-link-dangles.md): A seal turned a file that the vault served into a link that led nowhere
- [sealed-link-hides-other-bytes](sealed-link-hides-other-bytes.md): A sealed link stood for other bytes than the vault served there
- [second-done-lacks-saved](second-done-lacks-saved.md): The second done of a late seal came with nothing called saved
- [second-read-is-not-kept](second-read-is-not-kept.md): A stop in a second read cost that read again
- [shared-file-keeps-wrong-mode](shared-file-keeps-wrong-mode.md): A program that had lost its mode was published so, if it was a hard link
- [shelved-version-refuses-mirror](shelved-version-refuses-mirror.md): After a move to a mirror, an agent was refused for a version on its shelf
- [silence-counts-as-refusal](silence-counts-as-refusal.md): The time for which a member was cut off counted as time in which its port refused
- [skip-flag-stops-at-denied-seal](skip-flag-stops-at-denied-seal.md): `--skip-unfit-seal` did not get past a denied seal on a later night
- [slow-refusals-hold-peer](slow-refusals-hold-peer.md): Over very slow links, a peer that had been refilled never saw that the fleet had gone
- [slurm-array-kills-siblings](slurm-array-kills-siblings.md): In a job array, the Slurm script stopped the other tasks' commands
- [slurm-tasks-start-two-peers](slurm-tasks-start-two-peers.md): A Slurm job with several tasks a node always failed
- [slurm-array-task-stalls](slurm-array-task-stalls.md): Each task of a Slurm array stalled for 95 s before its command
- [slurm-release-fails-reading-job](slurm-release-fails-reading-job.md): A release that came while a node read failed its Slurm job
- [slurm-late-signal-kills-command](slurm-late-signal-kills-command.md): The signal that was to stop the peers cut a Slurm job's command short
- [slurm-job-mixes-versions](slurm-job-mixes-versions.md): A Slurm job ran its command on two releases, or lost a node in it, and ended as COMPLETED
- [slurm-job-outlives-its-node](slurm-job-outlives-its-node.md): A Slurm job held its nodes after one task was killed, or one node died
- [slurm-job-swaps-running-copy](slurm-job-swaps-running-copy.md): A second Slurm job replaced the copy under the first one's command
- [slurm-same-version-refused](slurm-same-version-refused.md): A second Slurm job was refused though the data had not changed
- [spot-check-rests-on-one-read](spot-check-rests-on-one-read.md): After a restart a spot check could rest on one read, where reads are made twice
- [stale-listing-fails-file](stale-listing-fails-file.md): An old listing in a cache failed a single file that was sound
- [stale-seal-strips-links](stale-seal-strips-links.md): A stale seal took links and modes out of the copy
- [status-hides-vault-wait](status-hides-vault-wait.md): `mete status` did not say that a peer waited for the vault
- [stopped-blamer-holds-fleet](stopped-blamer-holds-fleet.md): A peer that was stopped after it had found the hash wrong kept the others from exiting
- [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md): A peer that was stopped after its `done` kept the others from exiting
- [straggler-crawls-among-liars](straggler-crawls-among-liars.md): One peer of 500 crawled among liars while the rest were done
- [skewed-head-is-denied](skewed-head-is-denied.md): On S3, a wrong clock had a single object denied
- [subfolder-minds-fresh-query](subfolder-minds-fresh-query.md): A folder that refused a query ended the run, if the top of the tree took one (a safe stop remains)
- [throttled-look-never-ends](throttled-look-never-ends.md): Behind a throttle with no burst, a look never ended
- [throttled-vault-acquits-liar](throttled-vault-acquits-liar.md): One 503 made a true dossier prove nothing
- [tight-repair-drops-acl](tight-repair-drops-acl.md): A repair with no room for a second copy dropped the access list
- [timed-out-notice-is-dropped](timed-out-notice-is-dropped.md): A parting notice to a silent member was given up
- [unchecked-peer-keeps-flip](unchecked-peer-keeps-flip.md): A peer that could not see a file's sum said done with a flipped bit
- [unchecked-read-outlives-seal](unchecked-read-outlives-seal.md): A single read outlived the seal or hash that had spared its second
- [unit-filter-pins-every-file](unit-filter-pins-every-file.md): Without `cachestat`, every file on ext4 with data=journal counted as mapped
- [unjudged-saved-is-rebought](unjudged-saved-is-rebought.md): Taking a sum away in mid-sync costs what was read once on its strength (see assumption A5)
- [unlisted-folder-hangs-file](unlisted-folder-hangs-file.md): A single file never finished if its folder's URL did not answer
- [unpacking-hook-rebuys](unpacking-hook-rebuys.md): A hook that unpacked the data in place had it bought again
- [unreadable-file-blocks-new-version](unreadable-file-blocks-new-version.md): One file of the old copy that could not be opened stopped every later version
- [upgrade-still-replaces-copy](upgrade-still-replaces-copy.md): In two plain cases the upgrade still replaced an exact copy
- [vanished-sum-keeps-flip](vanished-sum-keeps-flip.md): A restart forgot the sum that had spared a second read
- [verify-ignores-digest](verify-ignores-digest.md): `mete verify` did not compare the digest, nor read the disk itself
- [verify-trips-on-moved-record](verify-trips-on-moved-record.md): `mete verify` failed with a raw error as the next `get` began
- [versions-disk-is-refilled](versions-disk-is-refilled.md): The unmount of a disk that held only an agent's `versions` was taken for a deletion
- [waiting-checksums-fill-memory](waiting-checksums-fill-memory.md): Each checksum that waited for its turn had a goroutine
- [week-test-flakes-on-slow-sync](week-test-flakes-on-slow-sync.md): A kill in a slow sync, and then a wrong command, cost what had only been jotted down
- [wrong-hash-slip-wipes-saved](wrong-hash-slip-wipes-saved.md): A wrong hash that had failed cost all that the right job had saved
- [waived-sum-keeps-flip](waived-sum-keeps-flip.md): `--skip-weak-checksums` published what was read once on the strength of a weak sum
- [week-peer-never-leaves](week-peer-never-leaves.md): A slow answer to the roll cost ten minutes
- [witnesses-keep-silent](witnesses-keep-silent.md): A member that was killed in mid-roll held those whom it had yet to call
- [wrong-command-unfinishes-peer](wrong-command-unfinishes-peer.md): After a wrong command, a finished peer whose fleet had left never said done, or never exited
- [no-liars-job-rebuys-under-seal](no-liars-job-rebuys-under-seal.md): Under `--liars 0`, a late seal had saved chunks bought again
- [newer-seal-called-stale](newer-seal-called-stale.md): A single file's seal that was newer than the listing was taken for stale
- [wrong-command-drops-paid](wrong-command-drops-paid.md): A wrong command cost what had been paid for but not called saved (see assumption A5)
- [empty-files-keep-disk-full](empty-files-keep-disk-full.md): A dead job whose empty files had used up the inodes was never cleared away
- [dirty-pages-pass-for-mapped](dirty-pages-pass-for-mapped.md): A copy that had just been restored was taken for mapped, and was left on the disk twice
- [private-folder-blocks-force](private-folder-blocks-force.md): Another user's private folder in the copy stopped every later version, even with `--force`
- [overdraft-advice-falls-short](overdraft-advice-falls-short.md): The advised `--overdraft` was too small once a read had been retried
- [stale-cache-convicts-peer](stale-cache-convicts-peer.md): Peers behind a stale cache are taken for liars, and never finished
- [stale-tree-blames-again](stale-tree-blames-again.md): After a stale cache, a tree's rerun blamed a sound hash again
- [vault-outage-ages-seed](vault-outage-ages-seed.md): An outage of the vault at the start of a night made the seed old (open in part)
- [removed-member-drops-saved](removed-member-drops-saved.md): To remove a dead machine in mid-sync had saved chunks bought again
- [upgrade-and-add-drops-saved](upgrade-and-add-drops-saved.md): An upgrade that also added a member dropped an unfinished sync
- [replaced-seed-passes-for-fresh](replaced-seed-passes-for-fresh.md): An agent began a job under a seed that the operator had replaced
- [withdrawn-seed-runs-on](withdrawn-seed-runs-on.md): An agent went on under a seed that the operator had replaced
- [own-reads-cut-visits-short](own-reads-cut-visits-short.md): A peer's own reads kept its visits too short for long links
- [silent-convict-left-behind](silent-convict-left-behind.md): The fleet left an honest convict that was away for ten seconds
- [rollback-leaver-holds-fleet](rollback-leaver-holds-fleet.md): After a rollback, one early peer keeps the fleet from exiting (a safe stop remains)
- [purge-keeps-forgery](purge-keeps-forgery.md): To remove the liars no longer purged their forgery
- [fast-clock-stalls-fleet](fast-clock-stalls-fleet.md): A clock that is far ahead stalls a job that needs a seed
- [checksum-liars-cost-many-shares](checksum-liars-cost-many-shares.md): With only a checksum, a night on which many lie costs many shares (open)
- [delays-and-liars-raise-bill](delays-and-liars-raise-bill.md): With liars and no seal, whoever controls the delays can set off a wave of reading (open)
- [second-refill-delays-exit](second-refill-delays-exit.md): A server that refilled one member twice in a run left ten minutes late
- [latin1-dossier-proves-nothing](latin1-dossier-proves-nothing.md): If a path or an ETag was not UTF-8, no dossier proved anything
- [vault-subfolder-link-refused](vault-subfolder-link-refused.md): A folder of `mete vault` could not be synced if a link in it led to its sibling
- [failed-mend-exits-zero](failed-mend-exits-zero.md): A `get` whose scrub found damage that it could not mend exited with 0
- [tmout-kills-hook](tmout-kills-hook.md): With `TMOUT` in the environment, every long hook was ended
- [scrub-rebuys-consumed-file](scrub-rebuys-consumed-file.md): The scrub bought again a file that the hook had consumed (see assumption A4)
- [turning-latest-blends](turning-latest-blends.md): A redirect that turned to another release hid an overwrite in a crowded folder
- [pestering-delays-blame](pestering-delays-blame.md): Liars that pester delayed the blame of a wrong checksum
- [full-disk-prunes-unswitched](full-disk-prunes-unswitched.md): A full disk had a version pruned that the next had yet to inherit from
- [turned-current-stays-done](turned-current-stays-done.md): An agent was shown as done while its `current` led elsewhere
- [slow-hook-loses-its-version](slow-hook-loses-its-version.md): The version that a slow hook is at work in is pruned under it
- [lost-receipt-rebuys-copy](lost-receipt-rebuys-copy.md): One bad block in the receipt had a whole sound copy bought again
- [hook-removes-version-rebuys](hook-removes-version-rebuys.md): A hook that removed its version and failed had it bought without end
- [tree-absent-without-exchange](tree-absent-without-exchange.md): On a disk that cannot exchange two folders, a tree is absent for a moment
- [move-keeps-half-index](move-keeps-half-index.md): A folder that was moved while the hook ran kept half an index, on record as a success
- [vault-link-to-parent-hangs](vault-link-to-parent-hangs.md): A loop of links out of a folder of `mete vault` made `get` retry without end
- [shared-rot-jams-tight-disk](shared-rot-jams-tight-disk.md): Rot in a file that versions share stopped every release on a tight disk (a safe stop remains)
- [sync-leaves-failed-agent-resting](sync-leaves-failed-agent-resting.md): `mete sync` did not wake an agent whose sync had failed
- [quota-blocks-repair](quota-blocks-repair.md): Under a quota, a rotten file was not mended in place
- [unread-record-skips-seal-wait](unread-record-skips-seal-wait.md): An agent did not wait for the next seal after a full or unmounted disk
- [emptied-beside-hook-stays-empty](emptied-beside-hook-stays-empty.md): A tree that somebody emptied while a hook ran stayed empty

**Found since 991d55c was released**
- [edit-passes-for-rot](edit-passes-for-rot.md): An edit that kept a file's size and mtime was destroyed as rot
- [recipes-reveal-last-night](recipes-reveal-last-night.md): A new member could read the previous version through deltas
- [cut-list-hides-new-files](cut-list-hides-new-files.md): A list of checksums that was cut short passed for a smaller release (see assumption A1)
- [imported-forgery-stays](imported-forgery-stays.md): A forgery from 0790001 stays in a copy that 991d55c took over (see assumption A3)
- [read-bytes-understated](read-bytes-understated.md): `done` understated the bytes read from the vault
- [slow-disk-blames-vault](slow-disk-blames-vault.md): A slow disk was reported as a slow vault

That release's other bugs are recorded with the decisions that mended them: [manifest](../manifest.md), [placeholder-etags](../placeholder-etags.md),
[same-data-same-folder](../same-data-same-folder.md) and [source-leaks-and-waits](../source-leaks-and-waits.md). The bugs that were found in those mends are in
[fixes-tested-from-outside](../fixes-tested-from-outside.md), [manifest-trial](../manifest-trial.md) and [mends-rechecked](../mends-rechecked.md).

**Found in dea0d410, and in the fixes since**
- [abandoned-downgrade-disowns-copy](abandoned-downgrade-disowns-copy.md): After an abandoned downgrade mete no longer knew its copy
- [absent-sum-confirms-stale-read](absent-sum-confirms-stale-read.md): A sum that did not exist confirmed a stale read
- [advised-canonical-rebuys-saved](advised-canonical-rebuys-saved.md): Adding `--canonical` or `--ignore-etags` bought every saved chunk again
- [advised-gunzip-hook-fails](advised-gunzip-hook-fails.md): The manual's hook failed from the second release on
- [agent-ignores-served-modes](agent-ignores-served-modes.md): With `--files-from-checksums`, an agent's version stayed open when the source closed it
- [agent-leaves-closed-file-open](agent-leaves-closed-file-open.md): A single file that was there already stayed open
- [agent-started-in-mid-upload-exits](agent-started-in-mid-upload-exits.md): An agent that started during an upload exited
- [agent-sticks-to-old-address](agent-sticks-to-old-address.md): An agent kept asking a server that the vault's name had left
- [agents-prune-shared-versions](agents-prune-shared-versions.md): Two agents pruned each other's versions
- [alias-like-hostname-hangs-stage](alias-like-hostname-hangs-stage.md): An ssh alias that only its own host could resolve hung the run
- [append-while-publishing-says-done](append-while-publishing-says-done.md): An append during publishing stayed in the copy
- [appended-file-is-rebought-whole](appended-file-is-rebought-whole.md): One appended byte cost a whole file
- [azure-denies-skewed-clock](azure-denies-skewed-clock.md): Azure denied a peer whose clock was wrong
- [azure-empty-head-empties-copy](azure-empty-head-empties-copy.md): On Azure, a false length of 0 emptied the copy
- [backup-passes-for-rollback](backup-passes-for-rollback.md): A backup with no history passed for a rollback
- [bad-block-rebuys-sound-neighbours](bad-block-rebuys-sound-neighbours.md): One bad block cost a megabyte
- [bad-journal-blames-honest-fleet](bad-journal-blames-honest-fleet.md): After a flipped read and a damaged journal, a peer said that too many lie
- [bad-journal-block-rebuys-pieces](bad-journal-block-rebuys-pieces.md): One bad block of an unfinished journal cost a hundred saved pieces
- [bare-marks-outlast-no-crash](bare-marks-outlast-no-crash.md): The marks on pieces that had lost their records did not outlast a crash
- [blamed-farewell-endorses-nothing](blamed-farewell-endorses-nothing.md): After a blame, a rerun of the same job endorsed nothing
- [borrowed-port-blocks-restart](borrowed-port-blocks-restart.md): A node took the port of another fleet's agent while that restarted
- [broken-call-delays-exit](broken-call-delays-exit.md): A call that broke just before `done` kept the last peer for ten minutes
- [broken-links-fill-memory](broken-links-fill-memory.md): An endless listing of broken links took a peer over 256 MiB
- [cached-deleted-file-stops-sync](cached-deleted-file-stops-sync.md): A cache that still had a removed file stopped the sync (a safe stop remains)
- [cached-mete-vault-mixes-releases](cached-mete-vault-mixes-releases.md): Behind a cache that ignores queries, `mete vault` gave a mix of releases
- [callers-jam-download-limit](callers-jam-download-limit.md): Many callers starved a peer that had --download-limit
- [canonical-signature-shows-in-metrics](canonical-signature-shows-in-metrics.md): A signature in `--canonical` showed in the metrics
- [capped-holders-keep-seats](capped-holders-keep-seats.md): Holders at --max-reads kept their seats
- [capped-hosts-shut-out-latecomers](capped-hosts-shut-out-latecomers.md): Hosts at `--max-reads` passed for busy
- [checksum-through-link-is-ignored](checksum-through-link-is-ignored.md): A checksum that named a selected file through a link was ignored
- [cloned-disks-share-picks](cloned-disks-share-picks.md): Clones of a waiting node's disk never finished
- [closing-hours-stall-begun-sync](closing-hours-stall-begun-sync.md): A sync that began just before `--hours` closed stalled until the next day
- [coarse-seal-advice-is-circular](coarse-seal-advice-is-circular.md): The refusal of a coarse seal advised what had been done already
- [convict-strands-bystanders](convict-strands-bystanders.md): With all the declared liars at work, one flipped bit stranded the peers that had read nothing wrong
- [copied-disk-doubles-bad-read](copied-disk-doubles-bad-read.md): A copied disk gave one bad read two votes
- [crashing-follower-holds-fleet](crashing-follower-holds-fleet.md): A follower that kept failing kept the members from exiting
- [cut-list-drops-hidden-files](cut-list-drops-hidden-files.md): A list that was still being written took hidden files out of the copy
- [cut-off-peer-outlives-stage](cut-off-peer-outlives-stage.md): Peers that were cut off outlived `stage`
- [cut-ssh-fails-finished-host](cut-ssh-fails-finished-host.md): A cut connection failed a host that had finished
- [damaged-journal-confirms-read](damaged-journal-confirms-read.md): A damaged journal made an unconfirmed read pass for confirmed
- [dangling-marker-link-refused](dangling-marker-link-refused.md): A marker that is a link to nothing is not seen (a safe stop remains)
- [dataset-table-takes-empty-value](dataset-table-takes-empty-value.md): An empty value in a dataset's table turned a check off
- [dead-join-node-stops-agents](dead-join-node-stops-agents.md): Agents with no roster forgot each other at each release
- [dead-name-server-hangs-stage](dead-name-server-hangs-stage.md): A dead name server made staged hosts give up their names
- [deduped-edit-is-deleted](deduped-edit-is-deleted.md): An edit to two linked files of one copy was deleted
- [delete-foreign-disowns-own-copy](delete-foreign-disowns-own-copy.md): `--delete-foreign` disowned a copy whose files had all been unpacked
- [deleted-version-loses-chmod](deleted-version-loses-chmod.md): A `chmod` was lost if its version was rolled back from and deleted
- [deleted-version-undoes-rollback](deleted-version-undoes-rollback.md): Deleting the bad version undid the rollback from it
- [denied-marker-ends-agent](denied-marker-ends-agent.md): A denied marker ended a fresh agent
- [detach-drops-piped-settings](detach-drops-piped-settings.md): `get --detach` dropped settings that came through a pipe
- [digest-awaits-excluded-file](digest-awaits-excluded-file.md): A growing file kept `mete vault --digest` from listing its folder
- [direct-rule-rebuys-own-reads](direct-rule-rebuys-own-reads.md): The direct rule bought its own reads again
- [direct-rule-rebuys-rotated-file](direct-rule-rebuys-rotated-file.md): Under the direct rule and a seal, a file that took an older file's name was bought again
- [direct-rule-rebuys-under-seal](direct-rule-rebuys-under-seal.md): The direct rule bought sealed files again when their versions changed
- [diskless-follower-passes-wait](diskless-follower-passes-wait.md): `status --wait` passed a follower that waited for its disk
- [dotdot-output-replaces-other-folder](dotdot-output-replaces-other-folder.md): `--out ../ref` replaced another folder
- [dotted-url-gives-empty-copy](dotted-url-gives-empty-copy.md): A URL with a dot segment gave an empty copy
- [doubled-slash-drops-checksum](doubled-slash-drops-checksum.md): A checksum for `dir//b` was ignored under a selection
- [dropped-seal-rebuys-copy](dropped-seal-rebuys-copy.md): A hash in place of a seal bought the copy again
- [earlier-stranger-hides-late-seal](earlier-stranger-hides-late-seal.md): A node that had once met another job missed a late seal
- [early-nodes-excuse-absent-member](early-nodes-excuse-absent-member.md): After a late seal, a member that had never started was excused
- [early-seal-bills-without-end](early-seal-bills-without-end.md): An early seal ran up a bill without end
- [early-seal-fails-stage](early-seal-fails-stage.md): A seal that came before its files failed every host of `stage`
- [eleventh-wait-always-fails](eleventh-wait-always-fails.md): The eleventh `status --wait` failed on a finished fleet
- [emptied-folder-fails-stage](emptied-folder-fails-stage.md): Half an upload failed `stage` in four more ways
- [emptied-folder-strands-late-agent](emptied-folder-strands-late-agent.md): Idle agents missed that an excluded object had left its folder empty
- [empty-folder-stops-caddy-sync](empty-folder-stops-caddy-sync.md): One empty folder stopped a sync from Caddy or lighttpd
- [empty-list-setting-drops-files](empty-list-setting-drops-files.md): `exclude = []` did not override a general list
- [ended-rollback-reopens-copy](ended-rollback-reopens-copy.md): Ending a rollback reopened a copy that had been closed meanwhile
- [ending-stage-cuts-shared-ssh](ending-stage-cuts-shared-ssh.md): The end of one run cut another's ssh sessions
- [excluded-file-splits-gets](excluded-file-splits-gets.md): An excluded file that leaves its folder empty splits a fleet of `get`s
- [excluded-growing-file-blocks-sync](excluded-growing-file-blocks-sync.md): An excluded file that kept growing kept a sync from starting
- [excluded-latin1-name-stops-sync](excluded-latin1-name-stops-sync.md): An excluded name that was not UTF-8 stopped a sync
- [excluded-objects-block-sync](excluded-objects-block-sync.md): Objects that were not selected kept a sync from starting
- [excluded-private-file-hangs-vault](excluded-private-file-hangs-vault.md): One excluded file that `mete vault --digest` could not read kept every sync from starting
- [excused-member-waits-forever](excused-member-waits-forever.md): A late member left a paused one that was staying for it
- [failed-dataset-shown-as-left](failed-dataset-shown-as-left.md): A dataset that could not start was shown as left
- [failed-peer-misses-mended-seal](failed-peer-misses-mended-seal.md): A failed `get` exits if its seal is mended while it reads the table
- [failed-rekey-retires-key](failed-rekey-retires-key.md): On a full disk, `mete fleet rekey` retired the key that the roster still named
- [failed-sync-then-called-saved](failed-sync-then-called-saved.md): Entries of a failed sync were called saved
- [fallback-page-passes-for-marker](fallback-page-passes-for-marker.md): A server's page for missing names passed for the marker
- [few-files-pass-for-unmounted](few-files-pass-for-unmounted.md): An agent that had run out of file descriptors said that its disk was away
- [flip-among-liars-strands-reader](flip-among-liars-strands-reader.md): With all the declared liars at work, one flipped bit stranded its reader
- [flip-strands-capped-peer](flip-strands-capped-peer.md): A flipped bit stranded a peer that had used up `--max-reads`
- [flip-strands-hashless-fleet](flip-strands-hashless-fleet.md): With f peers down, one more peer's bad read leaves a fleet of 2f+1 waiting (open) (open, at least in part)
- [flipped-spot-check-admits-forgery](flipped-spot-check-admits-forgery.md): A flipped spot check let one liar forge a file
- [folder-order-hides-new-files](folder-order-hides-new-files.md): On a store that lists folder by folder, new files were left out
- [folders-only-pass-for-complete](folders-only-pass-for-complete.md): A listing with only folders turned off the guard against dropped files
- [follower-keeps-old-roster](follower-keeps-old-roster.md): A follower never moved to a roster that had no old key
- [follower-name-steers-terminal](follower-name-steers-terminal.md): A follower's name could steer the operator's terminal
- [followers-miss-same-stamp-seal](followers-miss-same-stamp-seal.md): Followers were not moved by a new seal with the old one's mtime and size
- [followers-wait-skips-vault-check](followers-wait-skips-vault-check.md): With a follower's settings, nobody checked the vault
- [forged-dossier-frames-honest-peer](forged-dossier-frames-honest-peer.md): An altered job.json framed an honest member
- [fourth-trip-is-ignored](fourth-trip-is-ignored.md): A write during a file's fourth reading was ignored
- [frozen-done-host-goes-unnamed](frozen-done-host-goes-unnamed.md): A host that froze after `done` was never named
- [frozen-host-strands-returning-host](frozen-host-strands-returning-host.md): A frozen host kept late hosts from their copies
- [full-disk-drops-seal-count](full-disk-drops-seal-count.md): A read of a seal on a full disk went uncounted
- [full-disk-rebuys-small-files](full-disk-rebuys-small-files.md): A full disk ran up a bill without end
- [full-disk-repair-destroys-edit](full-disk-repair-destroys-edit.md): A repair on a full disk destroyed an edit
- [full-log-pipe-defeats-timeout](full-log-pipe-defeats-timeout.md): A full log pipe defeated `--timeout` and signals
- [full-pipe-delays-stage-stop](full-pipe-delays-stage-stop.md): A full log pipe kept `stage` from stopping its hosts
- [full-tmpfs-passes-read-ceiling](full-tmpfs-passes-read-ceiling.md): On a tmpfs that is too small, a peer buys pieces that it cannot save
- [future-mtime-hangs-on-apache](future-mtime-hangs-on-apache.md): A file that was dated in the future held up a sync from Apache
- [gateway-clock-hides-overwrite](gateway-clock-hides-overwrite.md): A gateway whose clock was ahead let an overwrite blend
- [get-ignores-single-files-marker](get-ignores-single-files-marker.md): `get` ignored a single file's marker
- [google-managed-key-skips-crc](google-managed-key-skips-crc.md): Under a customer-managed key, Google's files went unchecked
- [google-rate-limit-ends-get](google-rate-limit-ends-get.md): Google's rate limit was taken for a denial
- [grown-folder-skips-overwrite-check](grown-folder-skips-overwrite-check.md): A folder that grew in mid-sync lost its check for overwrites
- [guarded-release-fails-stage](guarded-release-fails-stage.md): A release under `--marker` failed every host
- [guess-spreads-past-its-hash](guess-spreads-past-its-hash.md): One peer's guess reached the whole fleet, and outlived the hash that was to judge it
- [guessed-bytes-outlive-seal](guessed-bytes-outlive-seal.md): Another file's bytes reached a copy after a guess under the direct rule
- [gzipped-manifest-is-refused](gzipped-manifest-is-refused.md): A manifest that was stored with gzip was refused on S3 and the web
- [hangup-frees-held-copy](hangup-frees-held-copy.md): `SIGHUP` freed a held copy
- [held-copy-keeps-its-port](held-copy-keeps-its-port.md): A holder kept `--port` open
- [higher-beta-drops-matched-files](higher-beta-drops-matched-files.md): A higher --beta dropped files that had matched their hash
- [hooks-version-is-pruned](hooks-version-is-pruned.md): A version was pruned under a hook that could not be killed
- [hosts-endpoint-beats-sent-one](hosts-endpoint-beats-sent-one.md): A host's own endpoint beat the one that `stage` sent
- [html-index-ignores-stale-file](html-index-ignores-stale-file.md): A cached old file was copied beside the new release, though the index showed its age
- [hung-mount-holds-whole-copy](hung-mount-holds-whole-copy.md): A hung mount of the source kept a whole copy unpublished
- [idle-agent-misses-closed-folder](idle-agent-misses-closed-folder.md): An idle agent did not notice that its source had closed a folder
- [idle-agent-passes-max-reads](idle-agent-passes-max-reads.md): An idle agent paid for a chunk at every check where the vault refuses HEAD
- [idle-chmod-goes-unseen](idle-chmod-goes-unseen.md): Below the top folder, a `chmod` that changes no bit goes unseen; an override states it
- [idle-entry-hides-fleet](idle-entry-hides-fleet.md): Nodes could not meet through a `--join` node that had not begun the job
- [idle-night-disowns-fuse-copy](idle-night-disowns-fuse-copy.md): On FUSE, a rerun with no change made `--delete-foreign` refuse its own copy
- [idle-visits-pass-memory](idle-visits-pass-memory.md): Thousands of idle visits took a host past 256 MiB
- [ignored-etags-let-cut-list-drop](ignored-etags-let-cut-list-drop.md): Under `--ignore-etags`, a cut list of checksums removed hidden files
- [ignored-etags-pass-hours](ignored-etags-pass-hours.md): A release that changed only hashes passed `--hours`
- [image-of-unfinished-sync-jams](image-of-unfinished-sync-jams.md): A sync that came unfinished with an image was never published
- [import-forgets-unproven-read](import-forgets-unproven-read.md): The next job took a stale read for confirmed
- [kept-beginning-passes-for-second-read](kept-beginning-passes-for-second-read.md): One damaged read passed for two
- [kept-versions-mend-nothing](kept-versions-mend-nothing.md): Kept versions mended nothing
- [killed-peer-understates-its-reads](killed-peer-understates-its-reads.md): A killed peer understated its reads
- [lagging-mirror-mixes-releases](lagging-mirror-mixes-releases.md): A file from a lagging mirror was mixed into the new release
- [lapsed-machine-acts-on](lapsed-machine-acts-on.md): A machine that had lost a shared output still said done, wrote and pruned
- [large-chunks-pass-memory-again](large-chunks-pass-memory-again.md): Chunks of 5 MB that were read twice took a peer past 256 MiB
- [late-call-outlasts-claim](late-call-outlasts-claim.md): On a shared disk, a call that is under way can outlast its claim
- [late-google-token-ends-get](late-google-token-ends-get.md): A Google token that lapsed early ended the sync
- [late-host-in-upload-fails-all](late-host-in-upload-fails-all.md): A host that came late during an upload failed every host
- [late-list-jams-dataset](late-list-jams-dataset.md): A dataset whose list was missing at the agent's start never synced
- [late-login-replaces-unchanged-copies](late-login-replaces-unchanged-copies.md): One late host made `stage` replace the unchanged copies of the others
- [late-marker-vouches-for-cut-list](late-marker-vouches-for-cut-list.md): A marker vouched for a list that was read before it came
- [late-member-leaves-old-partners](late-member-leaves-old-partners.md): The last member came and went between two calls of its old partners
- [late-peer-lacks-one-voucher](late-peer-lacks-one-voucher.md): A late peer waited for ever, one vote short
- [late-seal-drops-paused-holder](late-seal-drops-paused-holder.md): After a late seal, a paused holder was left as soon as it woke
- [late-seal-holds-large-fleet](late-seal-holds-large-fleet.md): After a late seal, peers waited ten minutes for old partners that had left
- [late-seal-leaves-copy-bare](late-seal-leaves-copy-bare.md): `get` exited with 0 though a late seal showed its copy to be incomplete
- [late-seal-splits-seats](late-seal-splits-seats.md): A late seal split a fleet with no roster
- [late-seal-strands-last-nodes](late-seal-strands-last-nodes.md): A late seal can strand a follower beside a member that has the data (a limit remains)
- [join-node-lacks-dataset](join-node-lacks-dataset.md): Nodes never met for a dataset that their `--join` nodes did not sync
- [late-seal-unfinishes-rerun](late-seal-unfinishes-rerun.md): A finished node never said done again, once its data had been sealed
- [late-unmounted-host-hangs-stage](late-unmounted-host-hangs-stage.md): A late host that lacked the source kept `stage` waiting for ever
- [left-out-seal-rebuys-bucket](left-out-seal-rebuys-bucket.md): Leaving out a seal had an unchanged bucket read again
- [lender-exits-0-on-damage](lender-exits-0-on-damage.md): A `get` that had moved to a later job found its output damaged, and exited with 0
- [liar-redraws-stage-seed](liar-redraws-stage-seed.md): One lying host could have `stage` draw 36 seeds
- [lighttpd-overwrite-gives-blend](lighttpd-overwrite-gives-blend.md): On lighttpd, an overwrite in the last second gave a blend
- [list-being-written-fails-stage](list-being-written-fails-stage.md): A list of checksums that was still being written failed every host of `stage`
- [listed-files-open-private-folders](listed-files-open-private-folders.md): `--files-from-checksums` opened private folders
- [listed-seal-drops-denied-files](listed-seal-drops-denied-files.md): A seal that was made of a listing let peers delete a denied folder
- [local-locks-publish-half-copy](local-locks-publish-half-copy.md): Two machines ran on one output, and one published the other's unfinished copy
- [local-mend-never-published](local-mend-never-published.md): A piece that was mended from a kept version never reached the output
- [lone-member-forges-followers](lone-member-forges-followers.md): A lone member could forge its followers' copies
- [lone-members-successor-strands-follower](lone-members-successor-strands-follower.md): A follower never moved to the roster that replaced its only member
- [long-join-list-misses-nodes](long-join-list-misses-nodes.md): A node tried only 64 addresses of --join
- [long-write-is-copied-half](long-write-is-copied-half.md): A file that was copied during one long write stayed half written
- [lookalike-folder-is-emptied](lookalike-folder-is-emptied.md): `--delete-foreign` deleted from a user's folder that held the dataset's files
- [lost-records-block-folder](lost-records-block-folder.md): An agent refused for ever a state folder that had lost its records
- [mapped-edit-on-tmpfs-destroyed](mapped-edit-on-tmpfs-destroyed.md): An edit through a mapping on tmpfs was destroyed
- [mapped-source-keeps-old-bytes](mapped-source-keeps-old-bytes.md): A source that was written through mmap kept its version
- [member-call-panics-follower](member-call-panics-follower.md): A member's call made a follower panic
- [mended-mode-passes-for-rejected](mended-mode-passes-for-rejected.md): A release that mended only a mode passed for the rejected one
- [mended-piece-never-called-saved](mended-piece-never-called-saved.md): A piece that was mended from a kept version was never called saved
- [mended-release-passes-for-rejected](mended-release-passes-for-rejected.md): A release that mended only a link passed for the rejected one
- [midread-upload-strands-host](midread-upload-strands-host.md): A staged host waited for a file that had already come
- [midseal-overwrite-mixes-releases](midseal-overwrite-mixes-releases.md): An overwrite behind a gateway in mid-seal mixed two releases
- [midsync-overwrite-gives-blend](midsync-overwrite-gives-blend.md): An overwrite behind a gateway in mid-sync gave a blend
- [midsync-reupload-strands-member](midsync-reupload-strands-member.md): A repeated upload in mid-sync stranded a member (a limit remains)
- [mirror-filled-first-is-refused](mirror-filled-first-is-refused.md): A mirror that is filled before the listed tree is called lagging (a safe stop remains)
- [mirrors-mtimes-split-fleet](mirrors-mtimes-split-fleet.md): Mirrors whose mtimes differ split a fleet that has checksums
- [misled-peer-crawls](misled-peer-crawls.md): A misled peer is far slower than its fleet on slow links
- [misled-peer-outlasts-large-fleet](misled-peer-outlasts-large-fleet.md): A misled peer never finished in a large fleet
- [missing-tmpdir-fills-memory](missing-tmpdir-fills-memory.md): With no usable `TMPDIR`, a listing without end filled memory
- [mistyped-listen-displaces-server](mistyped-listen-displaces-server.md): A mistyped address stopped the run that served the output
- [mixed-slurm-job-is-half-staged](mixed-slurm-job-is-half-staged.md): A heterogeneous Slurm job was staged only in part
- [mounted-source-is-deleted](mounted-source-is-deleted.md): A source that was mounted from inside the output was deleted
- [moved-folder-drops-saved](moved-folder-drops-saved.md): A moved folder cost all saved pieces
- [moved-member-holds-fleet](moved-member-holds-fleet.md): A running get ignored a member's new address
- [named-dataset-ignores-its-table](named-dataset-ignores-its-table.md): With a URL, `--dataset NAME` ignored that dataset's table
- [new-members-draw-new-picks](new-members-draw-new-picks.md): Each new `--members` let a node that was cut off read more
- [new-outward-link-stops-sync](new-outward-link-stops-sync.md): A file that became a link out of `mete vault` stopped the sync
- [new-piece-size-rebuys-files](new-piece-size-rebuys-files.md): A new piece size cost a renamed file
- [new-read-called-slow](new-read-called-slow.md): A stalled peer blamed the vault as soon as it began a read
- [new-roster-rebuys-seal-pages](new-roster-rebuys-seal-pages.md): A new roster in mid-sync bought pages of the seal's table again
- [new-roster-strands-last-followers](new-roster-strands-last-followers.md): A new roster stranded followers beside a finished one (a limit remains) (open)
- [new-roster-undoes-rollback](new-roster-undoes-rollback.md): A new roster undid the operator's rollback
- [new-seal-resets-max-reads](new-seal-resets-max-reads.md): A seal made without the vault started the count of reads again
- [new-times-fill-tight-disk](new-times-fill-tight-disk.md): A rerun after a late seal found the disk full, though no byte had changed
- [next-dataset-strands-join-node](next-dataset-strands-join-node.md): A node was held by its peers' next `get`, and then missed that dataset
- [next-get-deadlocks-fleet](next-get-deadlocks-fleet.md): A fleet that ran two `get`s in turn deadlocked if one member was late
- [next-seal-drops-saved](next-seal-drops-saved.md): A seal with another piece size dropped saved chunks
- [nginx-broken-link-empties-copy](nginx-broken-link-empties-copy.md): Files behind a link that nginx could not follow were deleted
- [nginx-denial-drops-files](nginx-denial-drops-files.md): What nginx could not read was deleted from the copy
- [no-liar-job-rebuys-own-reads](no-liar-job-rebuys-own-reads.md): A job that allowed for no liar recorded no own reads
- [no-liars-drops-saved](no-liars-drops-saved.md): Going from the crash rule to `--liars 0` dropped saved pieces
- [odd-answer-ends-get](odd-answer-ends-get.md): One odd answer from a web server ends a `get`
- [old-command-wipes-saved](old-command-wipes-saved.md): An old command wiped what a newer sync had saved
- [old-copy-taken-for-stage](old-copy-taken-for-stage.md): After a kill and a restore, the old copy was taken for the stage
- [old-roster-follower-holds-fleet](old-roster-follower-holds-fleet.md): One follower with an old roster kept finished members for ever
- [old-seal-of-links-refused](old-seal-of-links-refused.md): A sound seal of a tree with many links was called damaged
- [old-versions-edit-reaches-current](old-versions-edit-reaches-current.md): With `--keep 1`, a write to the old version changed the new one
- [once-read-passes-for-twice](once-read-passes-for-twice.md): A chunk that was read once passed for read twice
- [one-file-dooms-users-folder](one-file-dooms-users-folder.md): A user's folder that reused the copy's inode number was deleted
- [one-flip-blocks-status-wait](one-flip-blocks-status-wait.md): One flipped bit kept `status --wait` from succeeding
- [one-flip-strands-whole-fleet](one-flip-strands-whole-fleet.md): One flipped bit stranded a fleet that had f peers down
- [one-follower-stalls-status](one-follower-stalls-status.md): One follower stalled status
- [one-stale-node-fails-fleet](one-stale-node-fails-fleet.md): One node with a stale cache failed every follower and holder at the next stall
- [open-pattern-refuses-uri](open-pattern-refuses-uri.md): A pattern such as `*worker*` no longer admitted a certificate by its URI
- [other-endpoint-keeps-old-bytes](other-endpoint-keeps-old-bytes.md): After a change of S3 endpoint, a peer kept the bytes of the last
- [other-s3-mirror-rebuys-copy](other-s3-mirror-rebuys-copy.md): A peer that moves to another S3 endpoint buys its copy again (a limit remains)
- [other-zone-refuses-sound-mirror](other-zone-refuses-sound-mirror.md): A folder in another time zone made a sound mirror seem to lag
- [outage-ends-stage-among-liars](outage-ends-stage-among-liars.md): A pause of the vault ended a run among liars
- [outvoted-read-fails-next-job](outvoted-read-fails-next-job.md): Outvoted reads passed for confirmed in the next job
- [overlay-source-keeps-old-bytes](overlay-source-keeps-old-bytes.md): On an overlay, the last release's bytes were called done
- [own-retiming-hides-write](own-retiming-hides-write.md): Setting a file's time hid another program's write
- [own-seal-misses-kept-mtime](own-seal-misses-kept-mtime.md): A seal missed an overwrite that kept the mtimes
- [own-stale-read-beats-quorum](own-stale-read-beats-quorum.md): One stale answer outweighed the whole fleet
- [paced-upload-fails-stage](paced-upload-fails-stage.md): An upload that went file by file failed `stage` under `--checksums URL`
- [packed-file-forgets-own-read](packed-file-forgets-own-read.md): A peer forgot its own reads once files were packed or cut anew
- [page-names-vault-host](page-names-vault-host.md): The status page could name the vault's host
- [part-etag-lists-forever](part-etag-lists-forever.md): A part's own ETag was taken for a change
- [pause-outlasts-claim](pause-outlasts-claim.md): On a shared disk, a paused run published another machine's unfinished copy
- [paused-member-holds-restarted-peer](paused-member-holds-restarted-peer.md): A member that slept through a new roster had another stay ten minutes
- [paused-takeover-rolls-copy-back](paused-takeover-rolls-copy-back.md): A paused takeover put an old release back
- [plan-and-stage-lack-dataset](plan-and-stage-lack-dataset.md): `plan` and `stage` asked for a flag that they lacked
- [pointed-current-blocks-releases](pointed-current-blocks-releases.md): A `current` that led to the operator's own folder blocked every later release
- [power-cuts-pass-read-ceiling](power-cuts-pass-read-ceiling.md): Two power cuts nearly tripled the bill
- [private-pieces-outwait-fleet](private-pieces-outwait-fleet.md): Two peers each waited for pieces that the other kept private
- [purged-cache-still-fails-fleet](purged-cache-still-fails-fleet.md): A fleet that failed a right hash through a stale cache fails again after the purge (open) (open, at least in part) (open)
- [quiet-nights-delay-new-marker](quiet-nights-delay-new-marker.md): Markers that changed nothing delayed the next real one
- [readers-redirects-split-fleet](readers-redirects-split-fleet.md): A redirect that named its reader split the fleet
- [rebooted-host-is-not-relaunched](rebooted-host-is-not-relaunched.md): A host that was shut down in good order failed for good
- [recut-forgets-own-reads](recut-forgets-own-reads.md): Under the crash rule, larger pieces made a peer forget its own reads
- [recut-publishes-failed-object](recut-publishes-failed-object.md): An object that had failed its MD5 was published, once it fitted in one piece
- [redirected-folder-called-lagging](redirected-folder-called-lagging.md): A folder on another server was taken for a lagging mirror
- [refetch-in-hook-loses-index](refetch-in-hook-loses-index.md): A version that was fetched again during its hook never got the hook's index
- [refetched-version-reopens-copy](refetched-version-reopens-copy.md): A version that was fetched again reopened a closed copy
- [refused-logins-load-one-host](refused-logins-load-one-host.md): Refused logins had one host read everything
- [relaunch-fails-frozen-host](relaunch-fails-frozen-host.md): A frozen peer failed its own relaunch
- [relaunch-fails-sound-hosts](relaunch-fails-sound-hosts.md): A relaunch that `stage` had ordered counted against the host
- [relaunched-peer-meets-its-orphan](relaunched-peer-meets-its-orphan.md): A relaunched peer met its forerunner, and failed its host
- [release-forgets-holder](release-forgets-holder.md): With no roster, a holder that is away across a release is left behind (a limit remains)
- [release-leaves-running-follower](release-leaves-running-follower.md): After a release in mid-sync, the members left before their follower had noticed it
- [release-reopens-closed-backup](release-reopens-closed-backup.md): The release after a rollback to a backup was more open than that backup
- [release-reopens-pointed-folder](release-reopens-pointed-folder.md): The release after a rollback to another folder was more open than that folder
- [remembered-list-hides-release](remembered-list-hides-release.md): A remembered list of checksums hid a new release
- [remounted-source-is-rebought](remounted-source-is-rebought.md): Every file of a FUSE source was bought again after a remount
- [removed-current-reopens-copy](removed-current-reopens-copy.md): Removing `current` reopened a closed copy
- [renamed-file-is-rebought](renamed-file-is-rebought.md): A renamed file with a known hash was bought again
- [renamed-sealed-parts-rebought](renamed-sealed-parts-rebought.md): A file that was renamed in mid-sync, under a seal with a new piece size, lost saved chunks
- [renewed-authority-survives-removal](renewed-authority-survives-removal.md): An authority that had been renewed was still trusted after its removal
- [renewed-store-token-goes-unread](renewed-store-token-goes-unread.md): A renewed token for Azure, Google or the Hub went unread
- [reopened-source-stays-closed](reopened-source-stays-closed.md): What the source closed for one sync stayed closed in the copy
- [repair-dooms-users-folder](repair-dooms-users-folder.md): A quiet run made a user's folder pass for the copy
- [repeated-answer-suits-same-request](repeated-answer-suits-same-request.md): An answer that was sent twice passed for the same request's next answer
- [repeated-seal-jams-agents](repeated-seal-jams-agents.md): A release that was sealed twice jammed the agents that waited for it
- [replaced-file-locks-new-folder](replaced-file-locks-new-folder.md): A folder in the place of a shared file was read-only for good
- [replaced-folder-fails-stage](replaced-folder-fails-stage.md): A folder that was replaced in mid-run failed `stage`
- [rerun-awaits-busy-partners](rerun-awaits-busy-partners.md): A rerun waited for partners that had gone on to another job
- [rerun-leaves-waiting-node](rerun-leaves-waiting-node.md): Nodes that had their copies left before a waiting node could call
- [rerun-meets-cut-off-peer](rerun-meets-cut-off-peer.md): A new run of `stage` fails a host whose last peer was cut off
- [rerun-under-lagging-listing-blends](rerun-under-lagging-listing-blends.md): A rerun under a lagging listing blends two versions
- [reset-link-strands-follower](reset-link-strands-follower.md): Members left a second after a follower's links were reset
- [respelt-url-drops-table](respelt-url-drops-table.md): Another spelling of a URL dropped its dataset's table
- [restart-forgets-waits](restart-forgets-waits.md): A restart forgot whom a peer stayed for, and whom it had excused
- [restart-prunes-aliased-version](restart-prunes-aliased-version.md): A version that `current` reached through another link was pruned
- [restart-undoes-link-rollback](restart-undoes-link-rollback.md): A restart undid a rollback from a release that changed no file
- [restart-undoes-rollback-to-backup](restart-undoes-rollback-to-backup.md): A restart undid a rollback to a version in a backup
- [restarted-agent-exits-in-upload](restarted-agent-exits-in-upload.md): An agent that restarted during an upload exited
- [restarted-node-ignores-partners](restarted-node-ignores-partners.md): A restarted node never fetched from the partners that called it
- [restored-object-keeps-bad-release](restored-object-keeps-bad-release.md): An object that was put back kept the withdrawn bytes
- [retired-key-forges-copy](retired-key-forges-copy.md): A key that had been removed could still forge a running node's copy
- [retired-key-strands-paused-follower](retired-key-strands-paused-follower.md): After a rekey, a follower that had been away left the only job that it could finish (a limit remains)
- [returning-release-meets-pruning](returning-release-meets-pruning.md): `current` was pointed at a version that was being pruned
- [reupload-passes-max-reads](reupload-passes-max-reads.md): The same bytes, uploaded again, take a peer past `--max-reads` (a limit remains)
- [reused-address-holds-seats](reused-address-holds-seats.md): With no roster, a partner whose address another program took was awaited for ever
- [reused-inodes-doom-users-folder](reused-inodes-doom-users-folder.md): With no times of birth, reused inode numbers made a user's folder pass for the copy
- [reused-port-blocks-wait](reused-port-blocks-wait.md): A follower that had left failed `status --wait`
- [reused-seal-keeps-own-hash](reused-seal-keeps-own-hash.md): A seal of the vault reused hashes that were never the vault's
- [reused-seal-misses-overwrite](reused-seal-misses-overwrite.md): An uploader's mtime hid an overwrite
- [rewritten-object-keeps-old-bytes](rewritten-object-keeps-old-bytes.md): An object that was written again under its old ETag was called done with the old bytes
- [rollback-leaves-hook-stale](rollback-leaves-hook-stale.md): A rollback left the hook's work on the wrong release
- [rollback-opens-next-release](rollback-opens-next-release.md): After a rollback to an open version, the next release was open too
- [rollback-readmits-shut-out-user](rollback-readmits-shut-out-user.md): After a rollback, a user who was shut out by `chgrp` or `setfacl` could read the next release
- [rollback-rebuys-finished-copy](rollback-rebuys-finished-copy.md): A rollback bought what the finished copy held
- [rollbacks-pile-up-copies](rollbacks-pile-up-copies.md): Each return to a kept release added a full copy
- [roster-change-drops-follower](roster-change-drops-follower.md): Members that moved to a new roster forgot their follower
- [roster-change-forgets-partner](roster-change-forgets-partner.md): Each roster change dropped most of those who stayed for an absent member
- [roster-changes-pass-ceiling](roster-changes-pass-ceiling.md): Each roster gave a cut-off peer a new part to read
- [rot-costs-whole-unfinished-file](rot-costs-whole-unfinished-file.md): One rotten piece cost a whole file of an unfinished sync
- [same-bytes-evict-release](same-bytes-evict-release.md): New ETags on the same bytes pushed a real release out of `--keep`
- [seal-drops-linked-disk](seal-drops-linked-disk.md): A seal left out a disk behind a link while it was away
- [seal-fails-stale-peer](seal-fails-stale-peer.md): Under a seal, a peer behind a stale cache fails beside finished peers
- [seal-hides-named-hidden-file](seal-hides-named-hidden-file.md): A seal of the listing had `--files-from` blame the wrong thing
- [seal-misses-change-behind-link](seal-misses-change-behind-link.md): A seal missed a change behind a link
- [seal-omits-unreadable-linked-folder](seal-omits-unreadable-linked-folder.md): A seal left out a folder behind a link that it could not read
- [seal-reopens-closed-folder](seal-reopens-closed-folder.md): A seal reopened a folder that had been closed since
- [seal-takes-maintenance-page](seal-takes-maintenance-page.md): `mete seal` sealed a maintenance page
- [sealed-cut-list-drops-hidden](sealed-cut-list-drops-hidden.md): Beside a seal, a cut list took hidden files out of the copy
- [sealed-redirect-called-changed](sealed-redirect-called-changed.md): Under a seal, a redirected file was called changed
- [sealed-release-fails-stage](sealed-release-fails-stage.md): A release in mid-run fails `stage` under `--seal URL`
- [sealed-stage-ignores-returned-data](sealed-stage-ignores-returned-data.md): Under `--seal URL`, `stage` did not notice that the data was back
- [seats-stay-uneven](seats-stay-uneven.md): A zone whose nodes started a moment late was left with too few readers
- [second-read-never-confirmed](second-read-never-confirmed.md): A peer never reported a wrong checksum, once it had read a piece twice
- [second-seal-names-the-first](second-seal-names-the-first.md): A seal in the tree named the last seal as data
- [second-upgrade-prunes-recent-release](second-upgrade-prunes-recent-release.md): A stale record of use made an agent prune a recent release
- [selection-drops-linked-disk](selection-drops-linked-disk.md): Under a selection, files behind a link to an absent disk were deleted
- [selection-resets-max-reads](selection-resets-max-reads.md): Each change of the selection gave an unfinished sync a fresh `--max-reads`
- [selection-skips-overwrite-check](selection-skips-overwrite-check.md): A selected file of a crowded folder was never held to a listing
- [selection-under-seal-hangs](selection-under-seal-hangs.md): A selection under a seal hung the second night
- [shared-home-stalls-agents](shared-home-stalls-agents.md): An agent waited for another host's disk
- [short-file-costs-its-pack](short-file-costs-its-pack.md): A short file in an unfinished copy cost its whole pack
- [guess-costs-unchanged-file](guess-costs-unchanged-file.md): A wrong guess cost the unchanged files of its pack
- [single-file-never-reopens](single-file-never-reopens.md): On tmpfs or FUSE, a single file that one release had closed stayed closed
- [skipped-seal-rolls-copy-back](skipped-seal-rolls-copy-back.md): A stale seal took the copy back when the tree could not be listed
- [slow-dns-hangs-stage](slow-dns-hangs-stage.md): Slow DNS hung `stage` on hosts with a management network
- [slow-hook-prunes-last-release](slow-hook-prunes-last-release.md): A slow hook's version was pruned though it had been in use again
- [slow-lister-fails-in-upload](slow-lister-fails-in-upload.md): A host that listed the vault late, during an upload, failed for good
- [slow-roster-holds-member](slow-roster-holds-member.md): A finished `get` whose new roster came a minute late never exited (a limit remains)
- [slurm-exact-fails-stage](slurm-exact-fails-stage.md): `SLURM_EXACT` kept `stage` from launching any host
- [small-seal-fills-memory](small-seal-fills-memory.md): A small seal could take gigabytes of memory
- [sound-releases-are-refused](sound-releases-are-refused.md): Seven sound releases are refused (a safe stop remains)
- [spent-overdraft-hangs-stage](spent-overdraft-hangs-stage.md): A spent overdraft hung `stage`
- [spot-checks-pass-twice-ceiling](spot-checks-pass-twice-ceiling.md): Spot checks were read three times
- [spot-checks-strand-capped-peer](spot-checks-strand-capped-peer.md): Spot checks were charged twice, so a peer could not finish within the plan's ceiling
- [sshfs-write-reaches-old-copy](sshfs-write-reaches-old-copy.md): On sshfs mete wrote through its own hard links
- [stacked-mount-is-refilled](stacked-mount-is-refilled.md): A mount beneath a missing disk was filled
- [stage-bills-wrong-aws-profile](stage-bills-wrong-aws-profile.md): `stage --credentials FILE` dropped `AWS_PROFILE`
- [stage-drops-aws-role](stage-drops-aws-role.md): `stage --credentials FILE` dropped the profile's role
- [stage-ignores-mended-file](stage-ignores-mended-file.md): `stage` did not notice a file that was mended under the same checksums
- [stage-mangles-latin1-paths](stage-mangles-latin1-paths.md): `stage` changed a path that was not UTF-8
- [stage-runs-out-of-tries](stage-runs-out-of-tries.md): `stage` runs out of tries during a long upload
- [stage-unsets-connection-string](stage-unsets-connection-string.md): `stage` unset the hosts' Azure connection string
- [stale-peer-fails-crash-fleet](stale-peer-fails-crash-fleet.md): Under the crash rule, one member behind a stale cache fails the whole fleet (open) (open, at least in part) (open)
- [standby-leaves-top-folder-open](standby-leaves-top-folder-open.md): A standby kept the source's `chmod` from the version in use
- [standby-reopens-closed-copy](standby-reopens-closed-copy.md): A standby that took over undid the operator's `chmod`
- [starting-child-keeps-lock](starting-child-keeps-lock.md): A child that was being started kept an output's lock
- [status-answers-for-other-dataset](status-answers-for-other-dataset.md): Another dataset answered for the one asked about
- [status-ignores-other-roster](status-ignores-other-roster.md): Status ignored that the fleet had another roster
- [status-shows-liars-digest](status-shows-liars-digest.md): Status showed the liars' digest
- [status-wait-passes-paused-node](status-wait-passes-paused-node.md): `--wait` passed over a paused node
- [steady-upload-fails-stage](steady-upload-fails-stage.md): A steady upload failed every host of `stage` within seconds
- [stop-before-switch-forgets-copy](stop-before-switch-forgets-copy.md): A stop before the switch lost the old copy's hashes
- [stop-cuts-paid-answers](stop-cuts-paid-answers.md): A stop threw away answers that the vault had billed
- [stopped-get-blinds-verify](stopped-get-blinds-verify.md): `mete verify` failed a sound copy while the next `get` began
- [stopped-run-disarms-list-guard](stopped-run-disarms-list-guard.md): A stopped run disarmed the guard against cut lists
- [stranger-answers-members-lane](stranger-answers-members-lane.md): A follower could speak on another's link with a member
- [stray-among-repairs-is-deleted](stray-among-repairs-is-deleted.md): A stray file among the files under repair was deleted with its job
- [stray-in-earlier-job-is-deleted](stray-in-earlier-job-is-deleted.md): A file that was added to an archived job was deleted
- [stray-in-stage-is-published](stray-in-stage-is-published.md): A stray file in the unfinished copy was published
- [stricter-faults-rebuy-own-reads](stricter-faults-rebuy-own-reads.md): Stricter faults cost a peer its own reads
- [stuck-follower-leaves-status](stuck-follower-leaves-status.md): A stuck follower dropped out of status
- [stuck-holders-keep-seats](stuck-holders-keep-seats.md): Holders that could not reach the vault kept their seats
- [sync-misses-waiting-member](sync-misses-waiting-member.md): `mete sync` missed a member that waited for its hours
- [taken-port-hides-fleet](taken-port-hides-fleet.md): A node that missed the port of --join could never be found
- [third-change-rebuys-own-reads](third-change-rebuys-own-reads.md): Some chains of three runs buy own, saved reads again
- [third-host-rebuys-saved](third-host-rebuys-saved.md): A third host cost the first two all that they had saved
- [tight-disk-strands-new-member](tight-disk-strands-new-member.md): With no room for a second copy, a new roster made finished gets leave a late member
- [tolerate-passes-old-release](tolerate-passes-old-release.md): `--tolerate` passed the old release
- [twin-file-drops-saved](twin-file-drops-saved.md): A new copy of an unfinished file cost the original its saved chunks
- [twin-link-keeps-old-time](twin-link-keeps-old-time.md): A new version kept the modification times of the last one
- [two-hosts-blend-one-copy](two-hosts-blend-one-copy.md): Peers with two hosts' URLs blended their files
- [unconfirmed-reads-are-rebought](unconfirmed-reads-are-rebought.md): Reads that await their confirmation are bought again after a kill (a limit remains)
- [unfinished-releases-fill-memory](unfinished-releases-fill-memory.md): Unfinished releases filled memory
- [unjudged-guess-keeps-old-bytes](unjudged-guess-keeps-old-bytes.md): The direct rule published the last release's bytes, which it had taken on a guess
- [unlisted-folder-stays-closed](unlisted-folder-stays-closed.md): With `--files-from-checksums`, a folder that the source had closed never opened again
- [unmounted-subfolder-empties-copy](unmounted-subfolder-empties-copy.md): A disk that was away emptied its part of the copy
- [unnamed-sync-publishes-half-upload](unnamed-sync-publishes-half-upload.md): An order to sync vouched for half of an upload
- [unreachable-name-is-dropped](unreachable-name-is-dropped.md): A name that a mount listed but could not look up was deleted from the copy
- [unsampled-digest-goes-unchecked](unsampled-digest-goes-unchecked.md): The digest of a file that got no `HEAD` went unchecked
- [unshown-version-evicts-used-one](unshown-version-evicts-used-one.md): A version that was never shown outranked the one in use
- [unstartable-program-fills-tmp](unstartable-program-fills-tmp.md): A program that could not start filled /tmp
- [unwritten-objects-are-reread](unwritten-objects-are-reread.md): Objects that nobody had written again were read again
- [upgrade-keeps-damaged-object](upgrade-keeps-damaged-object.md): A small object that was published damaged, with no sum, stayed so once its sum was known
- [upgrade-rebuys-rclone-uploads](upgrade-rebuys-rclone-uploads.md): An upgrade read rclone's uploads again
- [upgrade-reruns-hook](upgrade-reruns-hook.md): An upgraded agent ran its hook again on the same data
- [upgrade-splits-fuse-fleet](upgrade-splits-fuse-fleet.md): A rolling upgrade splits a fleet that reads a path on FUSE
- [upgrade-undoes-rollback](upgrade-undoes-rollback.md): The upgrade from dea0d410 undid a rollback
- [upgraded-node-shown-astray](upgraded-node-shown-astray.md): `status` showed sound agents as astray during an upgrade
- [vanished-data-is-staged-empty](vanished-data-is-staged-empty.md): `stage` succeeded with empty copies when the files vanished in mid-run
- [vault-misses-same-second-write](vault-misses-same-second-write.md): A vault gave two writes in one second one ETag
- [vault-on-squashfs-keeps-old](vault-on-squashfs-keeps-old.md): A vault on a new image keeps its old ETags
- [vault-opens-private-file](vault-opens-private-file.md): A private file from `mete vault` arrived open
- [vault-outage-strands-holder](vault-outage-strands-holder.md): A holder that could not see a late seal was taken for gone
- [vault-remembers-old-device](vault-remembers-old-device.md): A vault trusted an image on a device that it had known as ext4
- [vaults-seal-drops-unmounted-disk](vaults-seal-drops-unmounted-disk.md): A vault's own seal emptied a folder whose disk was away
- [verify-checks-inner-copy-only](verify-checks-inner-copy-only.md): `verify` passed a damaged copy of an agent's folder
- [verify-fails-modeless-disk](verify-fails-modeless-disk.md): `verify` failed every copy on a disk that keeps no modes
- [verify-refuses-during-sync](verify-refuses-during-sync.md): `verify` failed a sound copy if a `get` published meanwhile
- [verify-refuses-last-copy](verify-refuses-last-copy.md): `mete verify` refused the copy in use
- [wait-asks-lagging-mirror](wait-asks-lagging-mirror.md): `status --wait` believed one agent on a lagging mirror
- [wait-passes-failed-follower](wait-passes-failed-follower.md): `status --wait` passed over a follower whose dataset could not start
- [wait-passes-follower-behind-nat](wait-passes-follower-behind-nat.md): `status --wait` took a follower behind NAT to have left (a limit remains)
- [wait-refuses-lingering-gets](wait-refuses-lingering-gets.md): `status --wait` refused a finished fleet of `get`s
- [waiting-agent-neglects-current](waiting-agent-neglects-current.md): An agent with no job neglected the version in use
- [waiting-follower-misses-sync](waiting-follower-misses-sync.md): A waiting follower called its zone's members once a minute
- [waking-orphan-fails-rerun](waking-orphan-fails-rerun.md): A rerun of `stage` failed with "in use" when the last run's peer woke up to stop
- [weaker-rerun-demotes-finished-copy](weaker-rerun-demotes-finished-copy.md): An idle run under a weaker declaration makes the next stricter one buy the copy again
- [widened-program-stays-unrunnable](widened-program-stays-unrunnable.md): A program that first came as 744 stayed so when the source made it 755
- [written-file-blocks-same-version](written-file-blocks-same-version.md): A file that a staged command had written blocked the same version
- [wrong-out-deletes-folder](wrong-out-deletes-folder.md): `--delete-foreign` emptied a folder that never was a copy

**Found in a45b5564**
- [datasets-share-room-and-jam](datasets-share-room-and-jam.md): Two datasets each took half of the free disk, and neither finished (open)
- [pruning-deletes-running-jobs-data](pruning-deletes-running-jobs-data.md): An agent deleted the version that a running job was using
- [rollback-waits-ten-minutes](rollback-waits-ten-minutes.md): Agents stayed on a bad release for ten minutes after the good seal was put back
- [stopped-publish-test-races](stopped-publish-test-races.md): The test of a killed publish failed now and then
- [switch-waits-for-other-writers](switch-waits-for-other-writers.md): An agent's switch waited for the writes of other programs

**Found in e4c7020e, and in the fixes since**
- [added-prepare-skips-waiting-release](added-prepare-skips-waiting-release.md): A --prepare that was added while a release waited was skipped
- [aged-file-cache-is-refused](aged-file-cache-is-refused.md): A sound tree is refused behind a cache that ignores queries
- [aged-pointer-is-believed](aged-pointer-is-believed.md): A pointer that a cache had kept for ten minutes was believed
- [agent-replaces-files-in-releases](agent-replaces-files-in-releases.md): An agent replaced the user's files in releases/
- [all-stale-files-pass-index](all-stale-files-pass-index.md): If a cache had every file of the last version, `get` said done with those
- [backup-across-switch-restores-pin](backup-across-switch-restores-pin.md): A backup that straddled a switch was restored as a pin
- [bad-block-stops-whole-vault](bad-block-stops-whole-vault.md): One bad block stopped `mete vault` from serving any file
- [borrower-asks-only-join-node](borrower-asks-only-join-node.md): With no roster, a follower borrows only from the node of `--join`
- [borrowers-overlook-returned-members](borrowers-overlook-returned-members.md): After an outage, followers that borrow ignore the members for a long time
- [cache-mixes-rolled-back-tree](cache-mixes-rolled-back-tree.md): After a rollback behind a cache, `get` mixed the good version with the withdrawn one
- [cache-mixes-undated-files](cache-mixes-undated-files.md): Behind a cache, a file with no listed time was copied in its old version
- [cache-refetches-unchanged-tree](cache-refetches-unchanged-tree.md): A cache fetches an unchanged tree for each look (open)
- [cached-seal-passes-old-release](cached-seal-passes-old-release.md): A seal beside the data let a cache's old release pass
- [canary-keeps-withdrawn-release](canary-keeps-withdrawn-release.md): A canary stayed on a withdrawn release
- [changed-canonical-rebuys-saved](changed-canonical-rebuys-saved.md): Correcting or dropping `--canonical` bought the saved chunks again
- [chmod-opens-held-version](chmod-opens-held-version.md): A chmod in current opened the older versions too
- [colliding-base-blends-copy](colliding-base-blends-copy.md): A delta rebuilt an older version's bytes that had the same XXH3
- [colliding-copy-mends-damage](colliding-copy-mends-damage.md): Damage was mended with another version's bytes that had the same XXH3
- [cost-omits-dropped-answers](cost-omits-dropped-answers.md): The `cost` event left out the answers that mete gave up
- [crashed-node-leaves-with-holders](crashed-node-leaves-with-holders.md): A crashed node was forgotten with the nodes that knew it
- [daemonset-pod-never-ready](daemonset-pod-never-ready.md): No pod of the DaemonSets became ready
- [datasets-exhaust-descriptors](datasets-exhaust-descriptors.md): An agent with thirty datasets of small files runs out of open files
- [datasets-jam-on-inodes](datasets-jam-on-inodes.md): Two datasets shared out the last inodes
- [datasets-rebuy-shared-file](datasets-rebuy-shared-file.md): A dataset bought a file that the agent's other dataset had
- [dead-member-fires-no-alert](dead-member-fires-no-alert.md): A dead member fired no alert
- [dead-vault-stalls-other-dataset](dead-vault-stalls-other-dataset.md): A dataset waited for room while another's vault was down
- [deleted-file-loses-its-chmod](deleted-file-loses-its-chmod.md): A file that was closed and then deleted came back open
- [deleted-file-stays-missing](deleted-file-stays-missing.md): A deleted file stayed missing for up to a week
- [deleted-local-file-returns](deleted-local-file-returns.md): A local file that was deleted during a roll-out came back
- [deleted-shared-file-stays-open](deleted-shared-file-stays-open.md): A line did not close a file in older versions, once that file was deleted from `current`
- [download-limit-rebuys-served-chunks](download-limit-rebuys-served-chunks.md): Under `--download-limit`, a stop threw away minutes' worth of billed chunks
- [dropped-folder-deletes-local-files](dropped-folder-deletes-local-files.md): Local files in a folder that a release dropped were deleted
- [edited-file-fails-on-directory-bucket](edited-file-fails-on-directory-bucket.md): An edited large file could not be published to a directory bucket
- [equal-files-use-up-ports](equal-files-use-up-ports.md): Files with one size and one mtime each took a new connection (open)
- [equal-releases-share-roots-files](equal-releases-share-roots-files.md): Releases of one content shared inodes without --hard-links
- [every-node-buys-file-list](every-node-buys-file-list.md): Every node buys a release's whole list of files
- [failed-query-stalls-sealed-get](failed-query-stalls-sealed-get.md): A server that fails queries stalled each sealed `get`
- [firewall-hides-node-from-wait](firewall-hides-node-from-wait.md): A firewall hid an agent from the wait
- [first-failure-loses-region](first-failure-loses-region.md): One throttled request lost the bucket's region
- [fix-after-rollback-rebuys-file](fix-after-rollback-rebuys-file.md): After a rollback, the mended release cost the whole of a large file
- [follower-clock-blinds-status](follower-clock-blinds-status.md): One follower's time blinded status
- [full-disk-rejects-releases](full-disk-rejects-releases.md): A --prepare that ran out of room rejected a sound release
- [full-follower-awaits-gone-members](full-follower-awaits-gone-members.md): A follower with every piece waits for members that have left
- [full-repository-cannot-forget](full-repository-cannot-forget.md): `--forget` could not free a full disk
- [full-xfs-cannot-forget](full-xfs-cannot-forget.md): `--forget` and rollbacks failed on a full XFS disk
- [fuse-view-holds-nothing](fuse-view-holds-nothing.md): A hold through a FUSE view held nothing
- [get-follows-older-pointer](get-follows-older-pointer.md): `get` followed an older pointer than its copy came from
- [gets-leave-borrowing-follower](gets-leave-borrowing-follower.md): Finished `get`s leave a follower that is borrowing from them
- [gets-leave-restarting-holder](gets-leave-restarting-holder.md): With no roster, finished `get`s leave a member that is slow to start again
- [gets-linger-after-borrowers](gets-linger-after-borrowers.md): A finished `get` can stay 30 s longer, after followers have copied a part
- [given-seal-opens-closed-file](given-seal-opens-closed-file.md): Under `--seal`, a file that had been closed since sealing arrived open
- [google-publisher-needs-delete](google-publisher-needs-delete.md): A publisher on Google was told to check the wrong rights
- [grant-fills-disk-and-lapses](grant-fills-disk-and-lapses.md): A recursive grant filled the disk, and half of it was lost
- [grown-file-keeps-old-digest](grown-file-keeps-old-digest.md): A file of one piece grew, and kept its old digest
- [held-rollback-takes-newer-index](held-rollback-takes-newer-index.md): A rollback to a held release got the withdrawn release's local files
- [honest-members-relay-forged-recipe](honest-members-relay-forged-recipe.md): One follower made honest members serve forged pieces
- [hooks-use-up-descriptors](hooks-use-up-descriptors.md): With many datasets, hooks ran out of descriptors
- [hotfix-revives-deleted-local-file](hotfix-revives-deleted-local-file.md): A deleted local file came back, if a hotfix had been in use while the version waited
- [huge-file-fails-on-minio](huge-file-fails-on-minio.md): A file of 151 GB could not be published to MinIO over HTTPS
- [hung-prepare-blocks-the-fix](hung-prepare-blocks-the-fix.md): A hung --prepare held up every later release
- [hung-vault-passes-for-current](hung-vault-passes-for-current.md): Agents behind a hung mount passed for current
- [idle-agent-misses-closed-file](idle-agent-misses-closed-file.md): Under `--seal`, an idle agent does not learn that a file has been closed at the vault
- [idle-check-buys-pointer](idle-check-buys-pointer.md): An idle agent pays a chunk for each check of an unchanged pointer
- [idle-dataset-keeps-its-room](idle-dataset-keeps-its-room.md): A dataset whose vault was away at the start gave up no version
- [kept-versions-fill-memory](kept-versions-fill-memory.md): An agent's memory grew with each version that it kept
- [kill-leaves-belied-facts](kill-leaves-belied-facts.md): A later job took back damage that a hash had mended
- [killed-get-keeps-pledge](killed-get-keeps-pledge.md): A killed get kept the room of its whole copy
- [killed-publish-blocks-resume](killed-publish-blocks-resume.md): A killed `publish` left no room to resume
- [lagging-lister-misleads-fleet](lagging-lister-misleads-fleet.md): Nodes said done with the listing of a server that lagged
- [lapsed-hook-runs-on](lapsed-hook-runs-on.md): A stalled machine's hook ran beside the next holder's
- [liars-zero-keeps-followers-forgery](liars-zero-keeps-followers-forgery.md): `--liars 0` kept what a follower had forged under the crash rule
- [local-file-becomes-setuid](local-file-becomes-setuid.md): The copy of a local file was setuid to the agent's user
- [local-writer-breaks-fuse-lock](local-writer-breaks-fuse-lock.md): A command on a file server made one on sshfs delete the pointer
- [lockdown-erases-private-rule](lockdown-erases-private-rule.md): A `chmod -R` of the whole copy erased a private folder's line
- [long-return-keeps-stale-local-file](long-return-keeps-stale-local-file.md): After a rollback by two releases, a return brought no local file along
- [lost-object-strands-fleet](lost-object-strands-fleet.md): If a release has lost an object, a few `get`s fail and the rest wait
- [low-room-deletes-all-versions](low-room-deletes-all-versions.md): A disk just under a tenth free lost every kept version at once
- [lying-lister-forges-hashed-file](lying-lister-forges-hashed-file.md): One lying node forged a file that had a SHA-256
- [maintenance-page-passes-for-upload](maintenance-page-passes-for-upload.md): A gateway's page with status 200 passed for a write, and for an empty listing
- [marker-vouches-for-cached-list](marker-vouches-for-cached-list.md): A marker vouched for half a list that a cache had kept
- [mirror-takes-agent-back](mirror-takes-agent-back.md): An agent went back to a withdrawn release at a mirror that lagged
- [missed-goodbye-fails-wait](missed-goodbye-fails-wait.md): A follower's exit needed many witnesses
- [moved-in-local-folder-is-lost](moved-in-local-folder-is-lost.md): A folder of local files that was moved in during a roll-out was lost
- [named-release-refused-behind-cache](named-release-refused-behind-cache.md): `get --release NAME` never finished behind a cache that ignores queries
- [namesake-follower-passes-wait](namesake-follower-passes-wait.md): A follower with the operator's name passed the wait
- [new-hash-trusts-old-reads](new-hash-trusts-old-reads.md): Reads of a file's last version were taken for the next, though its hash had changed
- [new-pointer-loses-its-group](new-pointer-loses-its-group.md): A new pointer lost the group that the operator had given
- [no-switch-repair-ends-pins](no-switch-repair-ends-pins.md): A repair with `--no-switch` ended every pin
- [odd-link-publishes-outside-files](odd-link-publishes-outside-files.md): `publish` followed a link that it could not record
- [old-receipt-deletes-local-file](old-receipt-deletes-local-file.md): After a roll-out was given up, a local file was deleted without a word
- [old-versions-starve-other-dataset](old-versions-starve-other-dataset.md): One dataset's old versions starved another of room
- [one-follower-shuts-out-all](one-follower-shuts-out-all.md): One hostile follower can keep every place for followers
- [one-follower-takes-all-loans](one-follower-takes-all-loans.md): One hostile follower can hold every loan
- [one-liar-cuts-settle-short](one-liar-cuts-settle-short.md): One lying member made honest agents skip `--settle`
- [one-liar-defeats-tolerate](one-liar-defeats-tolerate.md): One liar defeated `--tolerate`
- [one-liar-names-fleets-release](one-liar-names-fleets-release.md): One liar named the fleet's release
- [one-rename-taints-later-syncs](one-rename-taints-later-syncs.md): One rename made a sync with no checksums buy every later release again
- [open-mode-hides-denying-acl](open-mode-hides-denying-acl.md): `publish` gave a file to a user whom its access list denied
- [outage-ends-publish](outage-ends-publish.md): A minute of throttling ended `publish`
- [oversized-release-blocks-rollback](oversized-release-blocks-rollback.md): A release that was too large blocked the rollback
- [oversized-release-deletes-shared-versions](oversized-release-deletes-shared-versions.md): A release that could never fit deleted versions that shared their files
- [overtaken-sync-slows-later-ones](overtaken-sync-slows-later-ones.md): After one sync was overtaken, every later sync spun before done
- [passing-404-voids-repair](passing-404-voids-repair.md): One 404 made a repair do nothing
- [plan-omits-idle-bill](plan-omits-idle-bill.md): `mete plan` forecast that an idle day costs no chunks
- [pointer-recipe-loses-releases](pointer-recipe-loses-releases.md): The recipe for a lost pointer picked a backup's list
- [power-cut-empties-local-file](power-cut-empties-local-file.md): A power cut during a switch left local files empty
- [power-cut-hides-edit-from-nodes](power-cut-hides-edit-from-nodes.md): After a power cut at the source, `get` kept a file's old bytes
- [power-cut-hides-edit-from-publish](power-cut-hides-edit-from-publish.md): After a power cut, `publish` released a file's old bytes
- [preallocating-hook-never-gets-room](preallocating-hook-never-gets-room.md): A hook that reserves its output never got room
- [prepare-gets-link-not-folder](prepare-gets-link-not-folder.md): The path that --prepare got was a link
- [preparing-dataset-blocks-another](preparing-dataset-blocks-another.md): A dataset's --prepare kept another waiting for room
- [processes-share-room-and-jam](processes-share-room-and-jam.md): Two processes each took half of the room for one copy (open)
- [proxy-page-passes-for-upload](proxy-page-passes-for-upload.md): A proxy's page for the pointer's write made `publish` delete the list in use
- [publish-ignores-renewed-credentials](publish-ignores-renewed-credentials.md): `publish` ignored a renewed file of credentials
- [publish-opens-private-file](publish-opens-private-file.md): `publish` put a private file in a repository that everybody could read
- [publish-opens-private-folders](publish-opens-private-folders.md): `publish` opened every folder below its repository
- [publish-passes-nodes-limits](publish-passes-nodes-limits.md): `publish` pointed the fleet at a release that every node refuses
- [quoted-etag-blocks-publish](quoted-etag-blocks-publish.md): A store that wants bare ETags was left with half a repository
- [race-on-fuse-deletes-pointer](race-on-fuse-deletes-pointer.md): On FUSE the loser of a race deleted the pointer
- [read-digest-unchecked-among-liars](read-digest-unchecked-among-liars.md): Where peers may lie, only its readers checked a digest that came with a read
- [refetched-release-pins-itself](refetched-release-pins-itself.md): An agent took its own link for a pin
- [refetched-version-skips-hook](refetched-version-skips-hook.md): The hook did not run on a version that was fetched again
- [refetched-version-skips-prepare](refetched-version-skips-prepare.md): A version that was fetched again was in use before --prepare had passed it
- [regional-copy-fires-bill-alert](regional-copy-fires-bill-alert.md): `--regional-copy` fired the alert for the bill
- [rehash-cannot-mend-unreadable-object](rehash-cannot-mend-unreadable-object.md): `--rehash` could not mend an object that the store refuses
- [release-list-lacks-trust-cache](release-list-lacks-trust-cache.md): `mete release URL` advised a flag that it lacked
- [release-number-loses-its-zero](release-number-loses-its-zero.md): `release = 1.10` in a settings file copied the release 1.1
- [remount-hides-edit-from-old-facts](remount-hides-edit-from-old-facts.md): An upgraded or once sealed copy kept old bytes after its source had been mounted again
- [remount-stops-all-hooks](remount-stops-all-hooks.md): After a mount died in mid-hook, a lone agent ran no hook again
- [removed-link-loses-local-files](removed-link-loses-local-files.md): With `current` absent, no local file was carried, and all were deleted
- [removed-release-link-dangles-current](removed-release-link-dangles-current.md): The link of the release in use was not put back
- [renamed-small-files-move-again](renamed-small-files-move-again.md): Nodes sent each other small files that were only renamed
- [renumbered-shards-are-rebought](renumbered-shards-are-rebought.md): A release that renumbered files in mid-sync wrote over saved pieces
- [repair-destroys-twinned-edit](repair-destroys-twinned-edit.md): A repair destroyed an edit in a tree that had a twin
- [repair-disarms-unmounted-guard](repair-disarms-unmounted-guard.md): A repair or a forget disarmed the guard against an unmounted disk
- [repair-ends-file-hold](repair-ends-file-hold.md): A repair ended a job's hold
- [repair-rewrites-releases-times](repair-rewrites-releases-times.md): A repair gave a release the times of the folder
- [repair-takes-forgery-despite-hash](repair-takes-forgery-despite-hash.md): A repair took a liar's bytes for a file that has a SHA-256
- [repeat-crosses-its-answer](repeat-crosses-its-answer.md): The vault can serve a repeated request after its chunks are saved (open)
- [repeated-flag-drops-first](repeated-flag-drops-first.md): A second `--files-from`, `--checksums` or `--hosts` silently replaced the first
- [repeats-pass-small-ceiling](repeats-pass-small-ceiling.md): In a small fleet, repeats took a member past its ceiling
- [replaced-pod-counts-as-down](replaced-pod-counts-as-down.md): A replaced pod counted twice
- [rerun-prepare-meets-leftovers](rerun-prepare-meets-leftovers.md): --prepare ran again on the files of its failed run
- [reseal-keeps-changed-files](reseal-keeps-changed-files.md): `mete seal --reuse --ignore-etags --trust-mtime` kept the hashes of changed files
- [reset-tether-passes-wait](reset-tether-passes-wait.md): A reset tether passed for a departure
- [restart-rebuys-guessed-pack](restart-rebuys-guessed-pack.md): A restart just after an import bought unchanged files again
- [restart-retimes-held-version](restart-retimes-held-version.md): A restart gave new times to a held version
- [restarted-agent-never-ready](restarted-agent-never-ready.md): A restarted agent was not ready until its next switch
- [restarted-get-mends-from-old-version](restarted-get-mends-from-old-version.md): A restarted `get` mended a piece from another version with the same XXH3
- [restarted-gets-forget-paused-holder](restarted-gets-forget-paused-holder.md): With no roster, a restart ends a `get`'s wait for a paused member
- [restore-in-rollout-stays-old](restore-in-rollout-stays-old.md): A folder that was restored during a roll-out stayed on the backup's release
- [restored-file-hides-old-rot](restored-file-hides-old-rot.md): Rot that the operator had mended came back in a later release
- [resumed-prepare-writes-into-current](resumed-prepare-writes-into-current.md): --prepare wrote into the version in use through a link from an earlier run
- [return-name-damages-index](return-name-damages-index.md): A name that was a carriage return made an index count as damaged
- [reuse-believes-stale-hash](reuse-believes-stale-hash.md): With `--reuse`, a stale list gave the last release's files, and later syncs kept them
- [reuse-misses-equal-shards](reuse-misses-equal-shards.md): `--reuse` took nothing of five or more moved files of one size
- [reused-bytes-omit-found-files](reused-bytes-omit-found-files.md): After a change of piece size, `reused_bytes` left out files that were reused
- [roll-forward-deletes-local-file](roll-forward-deletes-local-file.md): A rollback and a return deleted the only copy of a local file
- [rollback-rebuys-file-list](rollback-rebuys-file-list.md): On a rollback every node buys the list of files again
- [rollback-reruns-hook-under-job](rollback-reruns-hook-under-job.md): A rollback ran the hook again under a job
- [rollout-bills-wiped-member](rollout-bills-wiped-member.md): During a roll-out, a member with an empty disk buys its share of a release that its peers keep
- [rollout-neglects-version-in-use](rollout-neglects-version-in-use.md): Nobody checked the version in use during a roll-out
- [rollout-undoes-recursive-grant](rollout-undoes-recursive-grant.md): Under a default ACL, a recursive grant was lost at a switch
- [room-jam-never-clears](room-jam-never-clears.md): A jam between one agent's datasets never cleared
- [rotten-lender-is-never-told](rotten-lender-is-never-told.md): A node lends a rotten piece again and again, and never repairs it
- [rotten-twin-rebuys-sound-file](rotten-twin-rebuys-sound-file.md): A small file that had rotted in a twin was bought again
- [scale-down-haunts-page](scale-down-haunts-page.md): A running page counted stopped nodes as down
- [sealed-read-takes-wrong-version](sealed-read-takes-wrong-version.md): A read under a seal was later taken for the seal's version
- [second-dataset-refuses-sparse-file](second-dataset-refuses-sparse-file.md): A second dataset made an agent refuse a sparse file
- [second-publisher-shuts-out-first](second-publisher-shuts-out-first.md): A second publisher shut the repository's owner out
- [second-rollout-loses-local-files](second-rollout-loses-local-files.md): A canary that had gone back carried no local file when it switched again
- [setgid-repository-refuses-publish](setgid-repository-refuses-publish.md): A publisher outside the group of a setgid repository could not publish
- [shared-disk-voids-keep-age](shared-disk-voids-keep-age.md): On a disk that other data had filled, an age in --keep kept nothing
- [shared-listing-drops-own-files](shared-listing-drops-own-files.md): A node said done with the tree that another account was shown
- [silent-request-hangs-publish](silent-request-hangs-publish.md): A silent request held `publish` for ever
- [skipped-rename-rebuys-file](skipped-rename-rebuys-file.md): A node that missed a renaming release bought the whole file after its next edit
- [skipped-version-blends-fresh-copy](skipped-version-blends-fresh-copy.md): An agent that had missed a version said done with a blend of two
- [slow-chmod-misses-later-files](slow-chmod-misses-later-files.md): A slow `chmod -R` did not hold for later names
- [slurm-relative-out-misses-home](slurm-relative-out-misses-home.md): Under Slurm, a relative `--out` started in the job's folder
- [sparse-file-jams-second-dataset](sparse-file-jams-second-dataset.md): An agent with two datasets called an empty disk full
- [sparse-local-file-blocks-releases](sparse-local-file-blocks-releases.md): A sparse local file filled the disk, and blocked every release
- [stale-etag-defeats-cache-bypass](stale-etag-defeats-cache-bypass.md): With `--checksums`, a stale cache's ETag fails the sync
- [stale-password-closes-sound-copy](stale-password-closes-sound-copy.md): Under `--seal`, a refused password closed every file of a sound copy
- [starred-exclude-keeps-subfolders](starred-exclude-keeps-subfolders.md): The manual did not say that `--exclude 'private/*'` keeps that folder's subfolders
- [stopped-fleet-loses-goodbyes](stopped-fleet-loses-goodbyes.md): A fleet that was stopped together lost its goodbyes
- [stopped-forget-refuses-rerun](stopped-forget-refuses-rerun.md): A stopped `--forget` of an unfinished release could not be run again
- [stopped-node-rebuys-file-list](stopped-node-rebuys-file-list.md): A node that is stopped while it reads the list of files keeps none of it
- [stray-write-rebuys-kept-piece](stray-write-rebuys-kept-piece.md): After a stray write to `current`, the next release bought a piece that an older version had intact
- [stuck-prepare-fires-no-alert](stuck-prepare-fires-no-alert.md): A stuck `--prepare` fired no alert
- [switch-overwrites-prepared-file](switch-overwrites-prepared-file.md): The switch replaced a file that `--prepare` had made
- [taken-room-rebuys-small-files](taken-room-rebuys-small-files.md): Each try on a full disk can pay for a few small files again (open)
- [tar-restore-keeps-stale-local-file](tar-restore-keeps-stale-local-file.md): After a restore from tar, the switch took local files back to their old bytes
- [thirty-datasets-pass-memory](thirty-datasets-pass-memory.md): An agent with thirty datasets of 12,000 files passes 256 MiB
- [tolerance-covers-a-mirror](tolerance-covers-a-mirror.md): `--tolerate` covered the only agent of a mirror
- [tolerated-node-fails-wait](tolerated-node-fails-wait.md): A tolerated node failed the wait
- [touched-shard-voids-reuse](touched-shard-voids-reuse.md): Under a seal, one touched file stopped `--reuse` from lending any file of its size
- [trimmed-jobs-rebuy-saved](trimmed-jobs-rebuy-saved.md): Saved chunks were deleted on a disk with room to spare
- [unanswered-request-hangs-every-writer](unanswered-request-hangs-every-writer.md): One unanswered request hung every writer
- [unmounted-vault-reopens-closed-file](unmounted-vault-reopens-closed-file.md): Under `--seal`, a restart with the vault unmounted opened a closed file
- [unreadable-folder-blocks-releases](unreadable-folder-blocks-releases.md): A folder that the agent could not open blocked every release
- [upgrade-keeps-stale-local-file](upgrade-keeps-stale-local-file.md): After an upgrade in a roll-out, the switch took local files back to their old bytes
- [upgrade-rebuys-unvoted-reads](upgrade-rebuys-unvoted-reads.md): After an upgrade from dea0d410 in mid-sync, a member read again what it had read
- [upgraded-pods-stay-down](upgraded-pods-stay-down.md): The old pods stayed down after a rolling upgrade
- [uploaded-link-blocks-seal](uploaded-link-blocks-seal.md): On Google and Azure, a link that was uploaded as a copy blocked `mete seal --from`
- [vault-seal-unfit-by-path](vault-seal-unfit-by-path.md): A seal that was made through `mete vault` did not fit the same folder by its path
- [vault-upgrade-rebuys-rollback](vault-upgrade-rebuys-rollback.md): An agent that had been rolled back bought its copy again when `mete vault` was upgraded
- [vault-upgrade-rebuys-seal](vault-upgrade-rebuys-seal.md): The first `mete seal --reuse` through an upgraded vault reads every file
- [verify-fails-local-files](verify-fails-local-files.md): `mete verify` failed every version that had local files
- [wait-forgets-crashed-agent](wait-forgets-crashed-agent.md): A crashed agent dropped out of status
- [wait-misses-hidden-mirror](wait-misses-hidden-mirror.md): The wait missed a mirror behind the same URL
- [wait-skips-failed-agents](wait-skips-failed-agents.md): A wait did not ask failed agents to check the vault
- [wait-times-out-on-datasets](wait-times-out-on-datasets.md): The wait timed out on many datasets
- [bare-304-rebuys-pointer](bare-304-rebuys-pointer.md): Where a 304 had no ETag, each check read the pointer
- [burst-of-releases-passes-memory](burst-of-releases-passes-memory.md): A burst of releases took agents past 256 MiB
- [busy-join-delays-list](busy-join-delays-list.md): With no roster, a first night's jobs begin late
- [busy-join-never-asked-again](busy-join-never-asked-again.md): A busy node was never asked for the list again
- [capped-get-blames-the-vault](capped-get-blames-the-vault.md): A get whose cap is below the list says that the dataset has changed
- [capped-get-rereads-checksums](capped-get-rereads-checksums.md): A get with no job yet reads its checksums past the cap
- [checksums-list-is-uncounted](checksums-list-is-uncounted.md): A list of checksums in the vault is outside the count of reads
- [crew-counts-on-members-that-do-not-read](crew-counts-on-members-that-do-not-read.md): A crew counts on members that do not read
- [dead-join-idles-fleet](dead-join-idles-fleet.md): While the addresses of --join are dead, agents idle before each release
- [equal-pointers-hide-a-move](equal-pointers-hide-a-move.md): Two moves in a row could have the same length
- [full-disk-rebuys-file-list](full-disk-rebuys-file-list.md): On a full disk every try buys the whole list again
- [gateway-hides-pointer-move](gateway-hides-pointer-move.md): Behind an S3 gateway, a move of the pointer could be missed for good
- [idle-fleet-forgets-whom-to-tell](idle-fleet-forgets-whom-to-tell.md): A fleet with no roster passes news only through the nodes of `--join`, after an idle hour
- [join-node-without-dataset-delays-list](join-node-without-dataset-delays-list.md): A node of --join that syncs another dataset delays each release
- [killed-list-read-is-uncounted](killed-list-read-is-uncounted.md): A kill leaves the read of a list uncounted
- [large-sync-holds-small-datasets](large-sync-holds-small-datasets.md): One large sync holds up small datasets
- [list-with-junk-is-accepted](list-with-junk-is-accepted.md): A list with junk after it is accepted from a peer
- [many-files-pass-memory](many-files-pass-memory.md): Many files take more than 256 MiB (open)
- [marks-lost-for-good](marks-lost-for-good.md): One refusal by the kernel cost a process its marks for good
- [mid-sync-chmod-stays-open](mid-sync-chmod-stays-open.md): A file that the vault closed during the download arrived open
- [moved-out-files-join-next-version](moved-out-files-join-next-version.md): Files that a user had moved out of a version became the next version's own
- [nat-gets-stranded-by-list](nat-gets-stranded-by-list.md): Gets behind NAT were stranded while they waited for the list
- [quorums-stay-short](quorums-stay-short.md): Among forgers, the last pieces took a third of the time
- [regional-copy-idles-later-nights](regional-copy-idles-later-nights.md): Under `--regional-copy`, regions wait a patience for the seal's table
- [resumed-list-panics-on-full-disk](resumed-list-panics-on-full-disk.md): A resumed list panicked on a full disk
- [rollback-invents-open-overrides](rollback-invents-open-overrides.md): A rollback wrote overrides that nobody had asked for
- [slow-loans-override-overdraft](slow-loans-override-overdraft.md): Slow loans held back a member with an overdraft
- [small-crew-never-forms](small-crew-never-forms.md): The crew of a small change never forms
- [stalled-buyer-idles-fleet](stalled-buyer-idles-fleet.md): One slow buyer of the list keeps the fleet from beginning
- [stopped-receiver-never-gets-list](stopped-receiver-never-gets-list.md): A node that is stopped while a peer sends it the list keeps none of it
- [unseated-paused-get-is-stranded](unseated-paused-get-is-stranded.md): On a small change, a paused `get` with no slot is left behind

**Found in 6aa6a348, and in the mends that followed it**
- [agent-stops-before-roll-out](agent-stops-before-roll-out.md): An agent that had taken the current release never went on to that of the roll-out
- [copied-rename-opens-closed-file](copied-rename-opens-closed-file.md): A rename opened a closed file, unless the versions shared it by a hard link
- [cut-publish-fixes-folder-mode](cut-publish-fixes-folder-mode.md): A new folder kept an override's mode for good, if its sync had been killed just before the move
- [damaged-document-is-kept](damaged-document-is-kept.md): One damaged download of a pointer or a list failed every later run
- [deleted-version-shortens-changed-list](deleted-version-shortens-changed-list.md): After the version in use was deleted, `$METE_CHANGED` still listed only the difference from it
- [early-list-poisons-cache-bypass](early-list-poisons-cache-bypass.md): One get in mid-upload put the old files under the query that bypasses the cache (open)
- [failed-file-rebuys-sound-ones](failed-file-rebuys-sound-ones.md): Once one file had failed its checksum, the next run bought the sound files again
- [flipped-pointer-is-believed](flipped-pointer-is-believed.md): One flipped bit in the pointer filed a release under another's name
- [frozen-list-receiver-holds-get](frozen-list-receiver-holds-get.md): A follower that froze while it was sent the list of files kept a finished get from exiting
- [full-disk-deletes-moved-file](full-disk-deletes-moved-file.md): A full disk deleted a file that a command had moved into the version
- [gateway-hides-new-seal](gateway-hides-new-seal.md): Behind an S3 gateway, a new seal went unread
- [gets-leave-list-receiver](gets-leave-list-receiver.md): Finished `get`s exited while they were sending the list of files
- [gets-leave-waiting-borrowers](gets-leave-waiting-borrowers.md): Finished `get`s left while borrowers still waited for a slot
- [group-publisher-shuts-out-owner](group-publisher-shuts-out-owner.md): A member of a repository's group shut its owner out
- [handshakes-choke-thin-follower](handshakes-choke-thin-follower.md): A follower on a very thin link fills it with calls that it then abandons
- [hang-up-starts-leavers-clock](hang-up-starts-leavers-clock.md): A `get` left up to five seconds too early, after a partner had hung up on it
- [hung-disk-holds-other-datasets](hung-disk-holds-other-datasets.md): A disk that hung held up the datasets on a sound one
- [inner-disk-hides-edit](inner-disk-hides-edit.md): A power cut on a disk inside the source hid an edit
- [kill-loses-received-list](kill-loses-received-list.md): A kill lost what had been received of a list of files
- [last-pieces-take-minutes](last-pieces-take-minutes.md): With no roster, the members read the last pieces one after another
- [late-get-fails-on-cache](late-get-fails-on-cache.md): Behind a stale cache, finished gets left a late member (open)
- [late-prepare-overwrites-edited-file](late-prepare-overwrites-edited-file.md): A local file that was edited in a waiting release was overwritten when `--prepare` was added
- [lender-remembers-passing-error](lender-remembers-passing-error.md): After one passing error, an agent denied that it had a kept release
- [local-time-index-stalls-get](local-time-index-stalls-get.md): A sound nginx that lists in local time made each look sleep for minutes
- [lost-witnesses-hide-crash](lost-witnesses-hide-crash.md): `mete status` forgot a crashed node once those that knew it had crashed too
- [mode-questions-keep-past-jobs](mode-questions-keep-past-jobs.md): Under `--seal`, an agent kept its past jobs in memory
- [moved-file-keeps-old-grants](moved-file-keeps-old-grants.md): A renamed file kept what the overrides gave its old name
- [narrow-version-hides-whole-one](narrow-version-hides-whole-one.md): An agent lent only from the newest of its versions of a release
- [one-absent-member-strands-mirrors](one-absent-member-strands-mirrors.md): Among liars, the readers of two mirrors never join up while one member is down (open)
- [open-file-cache-passes-for-zone](open-file-cache-passes-for-zone.md): Behind nginx's open_file_cache, an old file passed for one in another time zone
- [pinned-agent-misses-closed-file](pinned-agent-misses-closed-file.md): A pinned agent never closed a file that the vault had closed
- [prepare-deletes-bystanders-file](prepare-deletes-bystanders-file.md): A full disk in --prepare deleted a file that the command had not made
- [quick-rollbacks-invent-acls](quick-rollbacks-invent-acls.md): Two quick rollbacks, with an edit of an ACL rule between them, shut out the rule's user
- [quick-switches-invent-overrides](quick-switches-invent-overrides.md): A release just after a rollback made a later rollback write overrides that nobody had asked for
- [rare-sequences-buy-again](rare-sequences-buy-again.md): Six rare sequences of runs bought chunks again
- [recipes-shut-out-owner](recipes-shut-out-owner.md): The recipes for a backup and a lost pointer shut out a repository's owner
- [refetch-deletes-last-local-copy](refetch-deletes-last-local-copy.md): A switch deleted the last copies of local files, after the version in use was lost
- [removed-member-panics-followers](removed-member-panics-followers.md): After a member was removed, followers panicked as they left
- [replaced-run-returns-as-ghost](replaced-run-returns-as-ghost.md): A crashed node that had been replaced came back as down when its successor left (open)
- [rerun-hook-drops-local-file](rerun-hook-drops-local-file.md): A hook ran again without the --local file that it had updated
- [rerun-hook-meets-cut-files](rerun-hook-meets-cut-files.md): A hook ran again on the cut files of its failed run (open)
- [rerun-overwrites-hand-edit](rerun-overwrites-hand-edit.md): A second run of `--prepare` overwrote a local file that was edited during the first
- [reruns-pile-up-indexes](reruns-pile-up-indexes.md): Each hotfix during a roll-out left the waiting release's indexes on the disk
- [rounded-size-passes-old-file](rounded-size-passes-old-file.md): An old file of 20K passed although nginx's index said 3M
- [rule-in-mid-sync-copies-all](rule-in-mid-sync-copies-all.md): A line of the overrides that was written during a sync had every shared file copied
- [second-night-rereads-list](second-night-rereads-list.md): From the second night on, kills made a capped get read its list without bound (open)
- [small-files-jam-xfs](small-files-jam-xfs.md): Two `get`s of small files both failed on XFS, with room for 1.8 copies
- [thin-link-crawls](thin-link-crawls.md): A peer on a very thin link took ten times what the link allows
- [thinnest-links-starve-follower](thinnest-links-starve-follower.md): A follower on the thinnest links crawls, or gains nothing (open)
- [twice-moved-file-is-deleted](twice-moved-file-is-deleted.md): A file that two failed runs of --prepare both moved in was deleted
- [two-stale-members-fail-reruns](two-stale-members-fail-reruns.md): After a failed checksum, two members that were still stale failed five sound ones
- [two-zone-index-is-refused](two-zone-index-is-refused.md): A sound nginx tree was refused if only some folders were listed in local time
- [unheard-goodbye-counts-as-down](unheard-goodbye-counts-as-down.md): A follower that exited while all members were down counted as down
- [united-rerun-never-exits](united-rerun-never-exits.md): A finished get that was run again never exited, if its fleet had joined mirrors (open)
- [unseen-power-cut-hides-edit](unseen-power-cut-hides-edit.md): A power cut that leaves no sign can hide an edit
- [upload-closes-held-version](upload-closes-held-version.md): An upload with cp -a closed the file of that name in the version in use
- [upload-leaves-version-closed](upload-leaves-version-closed.md): An upload that looks like a chmod leaves a version closed (open)
- [waiting-release-takes-others-index](waiting-release-takes-others-index.md): A release that had waited came into use with the indexes of another release
- [equal-files-hurry-seal-test](equal-files-hurry-seal-test.md): A test of a half-uploaded seal failed on a busy machine
- [restated-read-outlasts-stale-list](restated-read-outlasts-stale-list.md): A node said done with another file's bytes, after two unfinished jobs

**Found in acaadc7e**

- [copied-folder-hides-crash](copied-folder-hides-crash.md): A node that was seeded with a copy of a running node's folder hid that node's crash
- [held-release-changes-at-switch](held-release-changes-at-switch.md): The agent changed a waiting release under a job that held it
- [later-default-acl-replaces-umask](later-default-acl-replaces-umask.md): A default ACL that was added above a copy changed the modes of its new entries
- [linked-out-is-always-damaged](linked-out-is-always-damaged.md): An agent whose folder was reached through a link took its copy for damaged
- [mapped-local-edit-is-deleted](mapped-local-edit-is-deleted.md): A write through a mapping to a local file was deleted with its version
- [pointer-recipe-loses-group](pointer-recipe-loses-group.md): The recipe for a lost pointer shut out the repository's group
- [read-of-the-end-vouches-for-stale-hash](read-of-the-end-vouches-for-stale-hash.md): One read of a file's end made a stale hash pass for the file's own
- [reused-bytes-omit-refuted-pack](reused-bytes-omit-refuted-pack.md): After a restart, `reused_bytes` left out the sound files of one pack
- [upgrade-overwrites-moved-in-local-file](upgrade-overwrites-moved-in-local-file.md): After an upgrade in mid-roll-out, the switch overwrote a local file that had been moved in
- [cached-seal-outlasts-kept-etag](cached-seal-outlasts-kept-etag.md): A cached seal was believed when the index bore out every file
- [cached-weak-etag-refuses-sound-file](cached-weak-etag-refuses-sound-file.md): A cache that kept Apache's weak ETag had a sound file refused
- [caddy-hides-nginx-cache](caddy-hides-nginx-cache.md): A proxy hid nginx's cache, and the last list of checksums was believed
- [chmod-during-switch-is-lost](chmod-during-switch-is-lost.md): A chmod just before a switch was lost
- [chmod-of-deleted-file-is-lost](chmod-of-deleted-file-is-lost.md): A `chmod` is lost if its file is deleted before mete has seen it (open)
- [debtless-move-forgets-old-job](debtless-move-forgets-old-job.md): A node that moved to a new seal or roster while it waited for nobody forgot its old job
- [early-kill-forgets-holder](early-kill-forgets-holder.md): With no roster, a `get` that is killed within a second of meeting a member forgets it (open)
- [emptied-file-passes-open-file-cache](emptied-file-passes-open-file-cache.md): A list of checksums excused a file that a cache served as empty
- [emptied-summed-file-fails-behind-cache](emptied-summed-file-fails-behind-cache.md): Behind a cache, a file that had become empty failed its checksum for good
- [empty-file-fails-apache-proxy](empty-file-fails-apache-proxy.md): Behind Apache's proxy, an empty file failed every sync
- [exact-index-fails-behind-cache](exact-index-fails-behind-cache.md): Behind a cache, an index with exact times failed a sound release
- [forged-repair-fails-follower](forged-repair-fails-follower.md): A follower whose repair fails its file's checksum does not try again (open)
- [full-disk-keeps-old-versions-open](full-disk-keeps-old-versions-open.md): On a full disk, a chmod did not reach the kept versions
- [invented-nodes-count-as-down](invented-nodes-count-as-down.md): Liars can invent a node that `mete status` counts as down (open)
- [listed-marker-comes-from-cache](listed-marker-comes-from-cache.md): A cache answered for a marker that the list of checksums named
- [own-file-gains-readers](own-file-gains-readers.md): A switch gave the node's own files to new readers
- [rename-opens-closed-file](rename-opens-closed-file.md): Three kinds of rename still opened a closed file
- [resized-file-fails-seal-behind-cache](resized-file-fails-seal-behind-cache.md): Under a seal, a cache that had a file at another size failed every sync
- [revoked-default-acl-returns](revoked-default-acl-returns.md): A revoked default ACL came back in a new folder
- [root-writes-through-hard-link](root-writes-through-hard-link.md): A write by root to one version's file changes every version that shares it (open)
- [backup-in-publish-drops-release](backup-in-publish-drops-release.md): A backup that was taken during a publish dropped that release
- [cached-404-fails-checksums](cached-404-fails-checksums.md): A cache that keeps 404s fails `--checksums` (open)
- [chown-before-upgrade-drops-local-edit](chown-before-upgrade-drops-local-edit.md): After an upgrade, a waiting release can miss an edit of a local file (open)
- [early-list-convicts-honest-reader](early-list-convicts-honest-reader.md): A list that came before its files had an honest reader convicted (open)
- [full-disk-pin-delays-chmod](full-disk-pin-delays-chmod.md): On a full disk, a chmod after a pin may not reach the other versions (open)
- [list-ties-old-bytes-to-new-version](list-ties-old-bytes-to-new-version.md): A stale list tied old bytes to the vault's present version
- [mirror-reader-is-left-behind](mirror-reader-is-left-behind.md): Finished gets left the one reader of another mirror behind
- [rename-takes-tree-owner](rename-takes-tree-owner.md): A renamed file goes to the owner that a rule for its tree names (open)
- [short-get-leaves-ghost](short-get-leaves-ghost.md): A very short `get` does not replace a crashed node (open)
- [waiting-copy-stays-open](waiting-copy-stays-open.md): A closing of the node's own folder does not reach a waiting release (open)
- [changed-file-hangs-without-queries](changed-file-hangs-without-queries.md): A changed file held a job for ever, if its server hung up on queries (open)
- [early-get-spoils-sealed-query](early-get-spoils-sealed-query.md): One get in mid-upload put the old files under a sealed job's query (open)
- [hashed-balancer-refuses-seal](hashed-balancer-refuses-seal.md): Behind a balancer that chooses by the URL, a sound seal was taken for a cache's (open)
- [liars-times-rebuy-dataset](liars-times-rebuy-dataset.md): One member's false times of writing cost a new download once the list is dropped (open)
- [query-gets-page-fails-manifest](query-gets-page-fails-manifest.md): A server that refused the query with a web page failed every manifest
- [rename-rule-closes-open-files](rename-rule-closes-open-files.md): The rule for renames closed open files, and slowed nights (open)
- [renames-hide-liar](renames-hide-liar.md): After a folder was renamed, no liar was reported, even about a new file
- [reserved-sync-lets-neighbour-start](reserved-sync-lets-neighbour-start.md): A dataset began on a disk with no room, because the running one had all its blocks
- [signless-cache-keeps-old-file](signless-cache-keeps-old-file.md): A cache that gives no sign of itself can pass off a file's last version (open)
- [stale-copys-seal-ties-old-bytes](stale-copys-seal-ties-old-bytes.md): A seal of a stale copy ties the old bytes to the vault's new ETag (open)
- [touched-marker-fails-open-file-cache](touched-marker-fails-open-file-cache.md): An empty file that was written anew failed a sync behind open_file_cache
- [united-get-refetches-moved-output](united-get-refetches-moved-output.md): A finished get moved to the united job after its output had been moved or edited (open)
- [logs-of-slow-pieces-fill-disk](logs-of-slow-pieces-fill-disk.md): On a starved machine, the logs of unfinished pieces filled a tight disk (open)
