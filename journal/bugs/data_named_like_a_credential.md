# A changed `answer_key.json` was read anew

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The resumed script printed content that it had never read.
- **Cause:** A file whose name suggests a secret was neither stored nor compared.
- **Fix:** Its note has a checksum of all but the secrets, and replay parks if that differs. Storing and replaying the
  file was rejected: a revoked key would come back in every attempt, and a runner's own logins would go to the shared
  store. Parking for any change was rejected, since rotated keys must resume unaided.
- **Test:** `tests/script/test_encrypted.py`: test_only_the_secrets_in_a_credential_may_differ,
  test_data_in_a_file_named_like_a_credential_is_not_read_anew.
- **Cost:** Four regular expressions for each read of such a file.
