# The checks of the promises

Every run of the independent check, the failing ones too.
