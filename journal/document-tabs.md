# Counting a pointer or a list before it is read

A download of a repository's pointer or list, or of a list of checksums in the vault, goes on that document's tab before it is asked for. This stands.

## The problem
Reads before a job are counted under the name of the data, and these documents are what names the data. So they were counted afterwards.
[A kill lost the count](bugs/killed-list-read-is-uncounted.md), and [the cap did not see it](bugs/capped-get-rereads-checksums.md) until a job began.

## Options
| Option | Verdict |
|---|---|
| Charge the pending reads, with no name | That would wipe or inherit the count of other data |
| One tab for all documents and versions | A `get` that fails each night for another list would in the end be unable to begin |
| Write before every request | An idle agent would sync its disk at each poll |
| **A tab for each document, under its stamp** | Chosen. A new version begins a new count, as new data does |

A check that expects no news is not charged ahead. If its answer has a new version, that is charged before the body is read.

## What it costs
- One small synced write for each download of new bytes, a second if the size was not known, and a removal. An idle agent writes nothing.
- An answer that is cut off counts whole, as a read of data does.
- A capped `get` that has no job yet now waits if another read of its list would pass the cap.

## What remains
- With no `--max-reads`, no `HEAD` is spent on the size. A kill before the answer's headers then leaves one chunk counted, or none if a poll expected no news.
- A disk that refuses the tab does not stop the read, since an agent's look must go on in order to make room.
