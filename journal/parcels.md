# Moving a replica as files
