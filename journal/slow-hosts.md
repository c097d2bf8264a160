# A host that cannot keep up
