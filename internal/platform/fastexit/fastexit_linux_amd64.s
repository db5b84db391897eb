#include "textflag.h"

#define SYS_read 0
#define SYS_dup2 33
#define SYS_clone 56
#define SYS_exit 60
#define SYS_setpgid 109
#define SYS_prctl 157
#define SYS_close_range 436
#define CLONE_VM 0x100
#define SIGCHLD 17
#define PR_SET_NAME 15

// func cloneWaiter(pipeDescriptor int, name *byte) int
//
// The child shares the caller's stack, so it uses only registers.
TEXT ·cloneWaiter(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ pipeDescriptor+0(FP), R12
	MOVQ name+8(FP), R13
	MOVQ $(CLONE_VM|SIGCHLD), DI
	XORL SI, SI
	MOVL $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ   child
	MOVQ  AX, ret+16(FP)
	RET

child:
	// dup2(pipeDescriptor, 0)
	MOVQ R12, DI
	XORL SI, SI
	MOVL $SYS_dup2, AX
	SYSCALL
	TESTQ AX, AX
	JNE   exit

	// close_range(1, UINT_MAX, 0) needs Linux 5.9. Without it the child must
	// not stay, because it would keep the parent's descriptors open.
	MOVL $1, DI
	MOVL $-1, SI
	XORL DX, DX
	MOVL $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNE   exit

	// setpgid(0, 0), so that a signal to the parent's group spares the child.
	XORL DI, DI
	XORL SI, SI
	MOVL $SYS_setpgid, AX
	SYSCALL

	// prctl(PR_SET_NAME, name)
	MOVL $PR_SET_NAME, DI
	MOVQ R13, SI
	MOVL $SYS_prctl, AX
	SYSCALL

	// read(0, NULL, 1) returns at the end of the pipe, to which nothing is written.
	XORL DI, DI
	XORL SI, SI
	MOVL $1, DX
	MOVL $SYS_read, AX
	SYSCALL

exit:
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL
	JMP  exit
