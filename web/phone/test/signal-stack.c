// Preloaded into WebKitGTK. On x86-64, JavaScriptCore 2.50 leaves WebAssembly's locals below the stack pointer for one
// instruction after each call, where the frame of a signal overwrites them. It sends such signals itself, to suspend
// threads. So each new thread gets a separate place for their frames.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdlib.h>

typedef void *Body(void *);
typedef int Create(pthread_t *, const pthread_attr_t *, Body *, void *);

struct handover {
  Body *body;
  void *argument;
  sem_t taken;
};

static void *with_signal_stack(void *pointer) {
  struct handover *handover = pointer;
  Body *body = handover->body;
  void *argument = handover->argument;
  sem_post(&handover->taken);

  // The engine's handler suspends a thread only while it runs within that thread's stack, so the place lies there.
  char frames[64 << 10];
  stack_t place = {.ss_sp = frames, .ss_size = sizeof frames};
  if (sigaltstack(&place, NULL) != 0) abort();
  void *result = body(argument);
  place.ss_flags = SS_DISABLE;
  sigaltstack(&place, NULL);
  return result;
}

// The engine installs its handler before it starts a worker.
static void move_handler(void) {
  struct sigaction handler;
  sigaction(SIGUSR1, NULL, &handler);
  if (!(handler.sa_flags & SA_SIGINFO)) return;
  handler.sa_flags |= SA_ONSTACK;
  sigaction(SIGUSR1, &handler, NULL);
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, Body *body, void *argument) {
  move_handler();
  struct handover handover = {.body = body, .argument = argument};
  sem_init(&handover.taken, 0, 0);
  Create *create = (Create *)dlsym(RTLD_NEXT, "pthread_create");
  int error = create(thread, attributes, with_signal_stack, &handover);
  while (error == 0 && sem_wait(&handover.taken) != 0) continue;
  sem_destroy(&handover.taken);
  return error;
}
