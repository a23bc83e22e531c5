// A PKCS#11 module that forwards to SoftHSM, with the habits of vendors' libraries. It prints, and reads standard input.
// Each login appends a byte to the file $LOGIN_LOG. While the file $LOGIN_RESULT holds a return code in hexadecimal,
// logins return that, and signatures fail unless it means that the user is logged in.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>

typedef unsigned long Word;
typedef struct {
    unsigned char version[2];
    void *functions[68];
} FunctionList;

enum { LOGIN_INDEX = 18, SIGN_INIT_INDEX = 42, ALREADY_LOGGED_IN = 0x100, NOT_LOGGED_IN = 0x101 };

static FunctionList *original, replacement;

static Word read_login_result(void) {
    Word result = 0;
    FILE *file = fopen(getenv("LOGIN_RESULT"), "r");
    if (file) {
        fscanf(file, "%lx", &result);
        fclose(file);
    }
    return result;
}

static Word log_in(Word session, Word user, char *pin, Word pin_length) {
    FILE *log = fopen(getenv("LOGIN_LOG"), "a");
    fputc('.', log);
    fclose(log);
    Word result = ((Word (*)(Word, Word, char *, Word))original->functions[LOGIN_INDEX])(session, user, pin, pin_length);
    return read_login_result() ? read_login_result() : result;
}

static Word begin_signature(Word session, void *mechanism, Word key) {
    printf("signing\n");
    fflush(stdout);
    if (read_login_result() && read_login_result() != ALREADY_LOGGED_IN) {
        return NOT_LOGGED_IN;
    }
    return ((Word (*)(Word, void *, Word))original->functions[SIGN_INIT_INDEX])(session, mechanism, key);
}

Word C_GetFunctionList(FunctionList **list) {
    printf("Vendor library 1.0. Press Enter.\n");
    fflush(stdout);
    getchar();
    ((Word (*)(FunctionList **))dlsym(dlopen(SOFTHSM_MODULE, RTLD_NOW), "C_GetFunctionList"))(&original);
    replacement = *original;
    replacement.functions[LOGIN_INDEX] = log_in;
    replacement.functions[SIGN_INIT_INDEX] = begin_signature;
    *list = &replacement;
    return 0;
}
