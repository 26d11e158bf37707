/* -DREMOVED_GUARD=NAME removes one guard from a model. */
#ifndef REMOVED_GUARD
#define REMOVED_GUARD NO_GUARD
#endif
#define has_guard(name) (REMOVED_GUARD != name)

/* Asserts condition through the variable property, so that the verifier prints the property's name. */
#define check_property(property, condition) property = (condition); assert(property)

/* -DSOUGHT_GOAL=NAME makes the verifier report the first state in which the condition of that goal holds. */
#ifndef SOUGHT_GOAL
#define SOUGHT_GOAL NO_GUARD
#endif
#define reach_goal(name, condition) check_property(goal_unreached, SOUGHT_GOAL != name || !(condition))
