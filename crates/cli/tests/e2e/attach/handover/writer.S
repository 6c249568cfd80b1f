// A boot sector that writes each sector's number into that sector, in ascending order, and reads it
// back. It prints "." to QEMU's debug console for each sector, and "!" at an error.
        .code16
        .globl _start
        .set BUFFER, 0x8000
        .set DEBUG_PORT, 0xe9
        .set READ, 0x4200
        .set WRITE, 0x4300
_start:
        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %ss
        mov $0x7c00, %sp
next_sector:
        mov sector, %ebx
        inc %ebx
        mov %ebx, sector
        mov %ebx, BUFFER
        mov $WRITE, %ax
        call transfer_sector
        mov $'.', %al
        out %al, $DEBUG_PORT
        movl $0, BUFFER
        mov $READ, %ax
        call transfer_sector
        mov sector, %ebx
        cmp %ebx, BUFFER
        je next_sector
report_error:
        mov $'!', %al
        out %al, $DEBUG_PORT
halt_cpu:
        cli
        hlt
        jmp halt_cpu

// Calls the BIOS function in AX for the first disk.
transfer_sector:
        mov $0x80, %dl
        mov $disk_address_packet, %si
        int $0x13
        jc report_error
        ret

        .org 0x100
disk_address_packet:
        .word 16, 1, BUFFER, 0
sector:
        .quad 0

        .org 510
        .word 0xaa55
