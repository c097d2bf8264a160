module berths

go 1.19
