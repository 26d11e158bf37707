# Stop running at cluster version 2

**Problem.** 82 sites asked for the cluster version, 70 of them for a bare 3. Version 2 had its own failure detector, fence and loss report, the commands
completed the answers of older leaders, and a build suffix told unreleased programs apart.

| Option | Outcome |
| --- | --- |
| Keep three versions | Each new rule needs three variants. Rejected |
| Refuse older data, and require 56ceeca in between | Old backups would need an old binary. Rejected |
| Migrate to the highest version | Version 4 needs the nodes to hold the metadata log, which `upgrade finalize` arranges. Rejected |
| **The first leader migrates to version 3** | One definition change. No process without version 3 can connect, so it waits for none |

The leader registers and assigns no node until that change is stored. A gate of version 3 remains only where it decides how stored data is read:
replaying an old metadata log must prune seals as its first run did.

**Old data in tests.** The simulation can no longer create it by running at version 2. It can still write tables of format 1, and a filter removes the newer fields from
requested deletions. The golden directories of three releases cover the rest.

**Wrong guess.** A test that ran at both versions seemed to lose nothing with its version 2. Four mutants then survived, because at version 3 a second mechanism covers the
same script. Each guard is still needed elsewhere: after a forced rebuild, in a degraded partition, or when a survey's answers are lost. Each row now names such a test.
