# Key files have an explicit format

**Problem.** `diagnose --keys` took each line that it did not recognize for one key. That text hashes to another partition, so the answer
was "safe". Of 8 keys at risk, seven common forms (Windows-1252, a second CSV column, formatted numbers, `redis-cli` output, JSON) showed 0 or 1.
Two earlier patches had each refused one more form.

| Option | Result |
| --- | --- |
| Detect the format | `a,b` is a valid key and a valid row. No rule tells them apart |
| Check that the keys exist | The keys that matter are in dead partitions, and an operator need not have a client credential |
| Choose by file extension | Standard input has none, and existing `.csv` files have no header |
| `--keys-format`, and a default that accepts only unambiguous lines | Chosen |

The default accepts what no other format explains: printable UTF-8 without quotes, backslashes or separators. A receipt confirms the separators in its key,
because it names the key's partition. The command's own CSV and JSON have a fixed start, so they need no flag. The cost is one flag for users whose
keys have spaces or commas.

Not detectable: a spreadsheet that removes a key's leading zeros, and another Unicode normalization, unless the line has a partition.
