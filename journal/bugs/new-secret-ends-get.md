# A new secret for the same key ended `get`

**Showed.** In mid-sync the credentials file got a new secret, and then MinIO did. Both peers exited with 1, though their file was right.

**Found by.** A tester of the vault's clients.

**Cause.** The SDK's signer went on signing with the old secret for as long as the key's ID stayed. And once one refusal had had the file read again, the next found nothing new in it, and was final.

**Fix.** Each request gets a signer of its own, and notes the keys that signed it. The file is compared with those.

**Cost.** Four small hashes for each request.

**Tried.** Mending only the second cause. That passed a test whose store checked no signature, and still failed on MinIO.

**Test.** `TestANewSecretForTheSameKeyExcusesEveryRequestUnderWay`, which fails without the fix.
