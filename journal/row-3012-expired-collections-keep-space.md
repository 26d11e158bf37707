# Row 3012: expired collections keep their space in a quiet partition (open)

Found by an independent test of the data types.

**Symptom.** Six of eight lists, 96 MiB in all, had expired. The tables were as large after 330 s.

**Cause.** A flush is due by the number of deletes, and one header stands for any number of elements. No fix was tried, and no test shows it.
