// For LD_PRELOAD: a disk that hangs at one file. While the pipe $HANG_PIPE exists, a call on the path $HANG_AT waits
// for the end of that pipe.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void hang(const char *path) {
    int pipe = strcmp(path, getenv("HANG_AT")) ? -1 : open(getenv("HANG_PIPE"), O_RDONLY);
    if (pipe >= 0) {
        char byte;
        while (read(pipe, &byte, 1) != 0) {}
        close(pipe);
    }
}

int rename(const char *from, const char *to) {
    hang(to);
    int (*real)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
    return real(from, to);
}

DIR *opendir(const char *path) {
    hang(path);
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return real(path);
}
