# Fifty thousand small files

*5 January 2027. Of a large tree on nginx only a sample gets a HEAD, and folders are listed side by side. It stands.*

## The problem
A tree of 52,000 small files took 49 s where rclone took 22, and 500 folders at 60 ms took 35 s before anything began.
Since then each file had also gained a read-back, a receipt and a stamp.

## Measured
`scenarios/small-files.sh`: one peer, nginx on loopback, 50,000 files of up to 8 kB in 500 folders, on a quiet machine of 32 cores.
Three runs each, in seconds. Every time includes syncing the disk. rclone is 1.60.

| | mete | rclone | rclone with 16 transfers |
|---|--:|--:|--:|
| Folders one at a time | 13.7, 11.1, 9.8 | | |
| Side by side | 13.0, 11.8, 9.3 | 11.4, 11.9, 7.7 | 5.7, 5.5, 4.0 |

On loopback, then, listing side by side gained nothing; it is for distant vaults, and was not timed against one. About a quarter of the time passed
before the job began, in 50,000 HEADs that told us what the listing implied: nginx's ETag is the mtime and the size.

## The choice
Ask about the 1,000 largest files and the largest of each folder. If each answer is just what the listing implies, presume the rest:
1,500 HEADs at most for this tree, at each peer. A wrong presumption cannot make a wrong copy, since every read names its ETag and checks
the answer's. It makes the sync fail, which takes a server that treats one small file unlike the largest in its folder.

## Fewer calls
A file was looked at seven times or more, and each look opened its folder anew so as to follow no link. Now a walk opens each folder once, one
`statx` does the work of two calls, and a new small file is made in one. With that and the sample, on the same kind of machine and in turn:

| mete | rclone | rclone with 16 transfers |
|--:|--:|--:|
| 6.5, 6.7, 6.9 | 7.9, 7.8, 8.6 | 4.6 |

The two changes were not timed apart.

## What is left
With as many connections as mete, rclone is still a third quicker. Publishing makes several passes over all files on one thread. They are what keeps a user's
file and a stray write safe. A second night on which one of the 50,000 has changed takes about as long as the first, as each file is linked, stamped and unlinked.
