package io.quorate.base;
public final class T {
    public static volatile long start;
    static final StringBuffer b = new StringBuffer();
    public static volatile int budget;
    public static void begin() { start=1; m("x"); b.setLength(0); start = System.nanoTime(); Thread t=new Thread(() -> { try { Thread.sleep(1000);} catch (Exception e) {} start=0; System.err.println("TRACE" + b); }); t.start(); start = System.nanoTime();}
    public static void m(String s) { if (start != 0) b.append("\nTRACE ").append((System.nanoTime() - start) / 1000).append(' ').append(s).append(" ").append(Thread.currentThread().getName()).append(" cpu=").append(X.getCurrentThreadCpuTime()/1000); }
 static final java.lang.management.ThreadMXBean X = java.lang.management.ManagementFactory.getThreadMXBean();
    public static void few(String s) { if (budget > 0) { budget--; m(s); } }
}
