# A migration gives the target LC_CTYPE C

Found by a model that tested public bug reports of similar systems.

- **Symptom.** Trigram and text searches missed non-ASCII words.
- **Cause.** The options of CREATE DATABASE omitted LC_CTYPE, which those features use under every provider.
- **Fix.** A new target gets `C.UTF-8` unless the source has `C`. An existing one that differs is refused if the schema uses those features, and
  otherwise gives a warning.
- **Cost.** None.
- **Tests.** `test_migration_drops_character_classification.py`.
