# A backup to a URL was local, and its time was too late

**URL.** `backup create g1 s3://bucket/g1` succeeded, and wrote a local directory named `s3:`. One converter now parses every path argument, and the same function
the cluster file's name and directories. It refuses a first segment that ends with a colon, which covers `file:/x` and `user@host:/x`. Refusing every colon
would break names with a time of day, such as `g1-2027-01-08T03:00:00`. `MainTest` has both kinds.

**Time.** `created_at` was the end of the command, 75 s after the data at 5 million rows. It is now the commit time of the backup's last entry. Below group
version 4, which has no commit times, it is the time before the command read the commit index; every write that was acknowledged by then is in the backup.
A second field for the end would have kept the misleading one for existing scripts. `BackupIT` compares the value with the copied tables.
