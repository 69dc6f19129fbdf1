# Google, Azure and Hugging Face as sources

## Problem

Data in these three stores had to be copied elsewhere before a fleet could read it. A client for them
must never mix two versions, and must make no request that the meter has not charged.

## Design

`source/objects` has what they share with S3: keys to a tree, folder markers, unusable keys and pages.
Its `Bucket` makes a backend from three requests: list, head and get. S3 keeps its own backend over the
same functions, since its ETags may be placeholders and its sums take further requests.

| Store | Version | How a change shows | Sum |
|---|---|---|---|
| Google | The generation | `ifGenerationMatch`, and `X-Goog-Generation` in each answer, since the emulator ignores the first | CRC-32C, since composite objects have no MD5 |
| Azure | The ETag | `If-Match`, and the ETag in each answer | `Content-MD5` of block blobs |
| The Hub | The SHA-256 of a large file, or Git's hash | `X-Linked-Etag` on the redirect, or the ETag | The version |

## Options

- **Google's SDK** made 7 requests for one read in the outside checks, when each answer was cut off. So mete speaks the JSON API.
- **`?generation=`** would finish the old version on a versioned bucket, and fail on any other. Stopping is what every other source does.
- **Google's MD5 as the version** would make a second upload of the same bytes free. But a read cannot be made conditional on it. Not built.
- **azblob v1.8.4** links Apache Arrow, for a listing format that mete does not use. The unstripped program grew from
  37.3 MB to 49.1 MB with it, and to 41.9 MB with v1.8.0. The fixes between them are in calls that mete does not make, so it has v1.8.0.
- **The commit as the version on the Hub** would give every file a new version at each push. With a hash for each file, a changed README costs its own chunks.
- **Git's hash** covers the file's size, which `dataset.Checksum` lacks. The size is in the algorithm's name. A new field would have changed every page's sum.
- **With no credentials,** Google and the Hub are asked anonymously, and their denial says so. Azure needs `AZURE_STORAGE_ANON=1`, since it may answer an anonymous reader with 404.

## Trials

Eight processes copied a tree of 3,002 chunks through a counting proxy. The servers were fake-gcs-server v1.56.1,
Azurite 3.37.0, and a mock of the Hub that follows the source of `huggingface_hub`. All three gave these results.

| Case | Chunks billed |
|---|---|
| First copy | 3,002, as the peers counted, and 3 other requests for each peer |
| One read in seven refused, and one cut off | 3,266 to 3,300, exactly as the peers counted |
| A file of 2 chunks changed | 2 |
| The large file replaced at the sixth read | All eight stopped and published nothing. The next run made exact copies |

## Not done

No real service was tried, nor Google's or Azure's default credentials. Each read from the Hub asks it for a new redirect, which
counts against its rate limits. Azure and the Hub are listed as one page, so an agent's check lists the whole tree.

## A fault that no test server showed
These backends cloned `http.DefaultTransport`, and then turned HTTP/2 off. The clone's TLS handshake still offered it. A server that accepted the offer was sent HTTP/1.1, and every request failed.
So any HTTPS endpoint that speaks HTTP/2 could not be used. It was found by a probe of something else, and the offer is now withdrawn (`TestAServerThatPrefersHTTP2IsNotOfferedIt`).

## The rules in detail

| URL | `--credentials FILE` holds | A file's version | Checked against |
|---|---|---|---|
| `gs://` | Google's JSON, as `GOOGLE_APPLICATION_CREDENTIALS` does | Its generation | Its MD5, or its CRC-32C if it is composite or has over 8 MiB |
| `az://` | A connection string | Its ETag | A block blob's `Content-MD5`, if it has one |
| `hf://` | A token | The Hub's hash of it | Its SHA-256 in LFS or Xet, and otherwise Git's SHA-1 |

If a request is denied and the file that the credentials came from has changed, mete reads that file again. If Google
refuses a token, mete tries a new one. If Azure refuses a request for its date, mete goes by Azure's clock.
An AWS session that has expired is waited for only if its keys come from a file, a role or a program, which can give new ones.

On Google and Azure a read that meets another version stops the sync. Every upload there is a new version,
so peers that read different buckets need a [seal](../docs/sources.md#seals). A later sync still keeps a file
to which Google gives the same MD5 again. Azure's `Content-MD5` is only the uploader's word, so it cannot serve for that.

On Google, `--requester-pays` bills `GOOGLE_CLOUD_PROJECT`. `STORAGE_EMULATOR_HOST` names another
server, which is sent no credentials but those of `--credentials`.
